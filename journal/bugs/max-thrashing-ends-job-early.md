# `--max-thrashing 25s` ended a job that was 15 s old

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** five workers thrashed side by side for 14 s, and the next step was ended at its start. A job that only waited for absent lenders was called thrashing too.
- **Cause:** the times of all processes were added up, and any time inside the runtime counted.
- **Fix:** the job has one clock, which runs while any of its programs thrashes. A period in which no byte moves does not count.
- **Test:** `steps_that_thrash_side_by_side_count_once` and `waiting_for_lenders_that_are_away…` in `retries.rs`.
- **Cost:** none.
