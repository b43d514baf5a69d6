# On two hosts, a lender's orderly restart ended a job with a forked child

**Status:** mended.

- **Found by:** a test from outside, at 0e2a4fd6.
- **How it showed:** the job ended with status 69 after 10 s, whatever its timeout.
- **Cause:** a write beside a forked child needs a slab for the old bytes. While one of two hosts drained that was refused at once, and the job tried for only as long as it waits for room.
- **Fix:** by default the allocation [waits for a second host](lone-lenders-loss-ends-the-job.md). With a timeout, the job tries for that long. The message no longer says that only one host answers.
- **Test:** `a_job_with_a_forked_child_outlasts…` in `repair.rs`.
- **Cost:** none.
