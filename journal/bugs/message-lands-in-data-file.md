# The runtime wrote its messages to descriptor 2, whatever that had become

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a message stood in the middle of the program's output file.
- **Cause:** seven places wrote to the number. The rule: the program owns every descriptor that is not sheltered.
- **Fix:** all go through [one function](../../crates/shelter/src/notices.rs), to a sheltered copy of the standard error that the
  program started with. A forked child uses descriptor 2 only while that is still the same file.
- **Test:** `stand_ins.rs`: `messages_go_to_the_standard_error_that_the_job_began_with`; seen to fail without the fix.
- **Cost:** a reader of the job's standard error sees its end only when the job ends, even if the program closes it sooner.
  Messages do not follow the program's own redirections.
- **Attempts to break it:** a second engineer put a data file at descriptor 2 and then started children, forked and exceeded the
  budget; and did so before an `exec`. The file stayed empty.
