# Lenders stopped with the last copies of a job's data

**Status:** mended for a lender's own choice. Still open: nothing repairs a *crash* while the job is suspended and the lenders cannot reach each other.

- **Found by:** reading, as a limit of [the caretakers](../lender-caretakers.md). A test from outside reproduced it at 1a2f8d8f.
- **How it showed:** a job is suspended, and the lenders cannot call each other. Three get SIGTERM in turn, and each leaves at `--stop-timeout`. The job wakes, and ends with 69.
- **Cause:** a lender left at its deadline, whatever it held.
- **Fix:** it then asks the others, and stays while it sees no other copy of one of its slabs that is complete, no older, and on a lender that is not out of time itself. SIGINT or a second SIGTERM still stops it.
- **Not built:** the agent as a carrier of copies. Schedulers suspend it with the job, and then nothing that reaches two lenders runs at all. It would help only where the job alone is stopped.
- **Test:** `a_lender_stays_past_its_timeout…` in `suspension.rs`. The open part is the simulator's `a_crash_is_repaired_while_the_job_is_suspended_and_the_lenders_are_apart`, which is expected to fail.
- **Cost:** a cluster that is shut down under a job now waits for its supervisor's SIGKILL. So does a lender with copies that reaches no other, even if they do have copies.
