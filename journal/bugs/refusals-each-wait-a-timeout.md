# A Python job that had lost its lenders neither went on nor ended

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** a job that was still within its budget had fewer than two lenders left. Each allocation waited the whole `--unreachable-timeout` before it was refused, and
  Python answers a refused `mmap` with thousands more. The same happened where only one lender had the job's version.
- **Cause:** the rule that a silent lender is not waited for again did not hold for a job that was cut off.
- **Fix:** [such a job waits once](../../crates/store/src/protocol/coordinator/reservation.rs). Further allocations are refused at once, until it has two lenders again.
- **Test:** `a_job_that_is_cut_off_waits_its_timeout_once…` in the simulator; seen to fail without the fix.
- **Cost:** none. The job ends as its language ends a refused allocation, and not with 69: it has lost no data.
- **Attempts to break it:** a tester's notes: Three of four lenders were paused beyond the timeout and then briefly, twice over. It held: one allocation waited, twenty
  more were refused at once, memory was granted after their return, and the brief pause was waited out.
