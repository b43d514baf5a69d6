# `--learn-from` multiplied old costs every night

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a script ran one tuned program on eight partitions. After 14 nights, 13 s in all, the file claimed 5.75e6 s on page faults. When the keys then spread, the loop could not escape. With seven equal steps the iterations overflowed within 30 nights.
- **Cause:** each process reported again what it had only learnt, and the job's sum added those up. A loop stakes a thirty-second of its recorded time on the way that it begins in.
  A second mistake of that kind: each of *n* steps staked a share of all the steps' time.
- **Fix:** a process reports only what it has measured. The first process adds the old costs to the job's sum, once, as it writes the file. A loop's `wall_seconds` is the longest of any one process.
  In a file that is read, `wall_seconds` counts for no more than the run's own time, and a row that has overflowed is dropped. So is one whose seconds had become infinite, and so `null`, which used to make the file unreadable.
- **Tests:** `the_steps_of_a_job_do_not_multiply_the_costs_that_they_have_learnt`, `costs_that_were_multiplied_are_cut_down_and_those_that_overflowed_are_dropped`, `a_nest_records_only_what_it_has_measured`, and those in `launch/src/sums.rs`.
- **Cost:** none.
