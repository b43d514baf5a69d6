# A lender that a running job could not reach was never drained

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a lender is hidden from a job, which repairs within a second. A drain of that lender never ends, and blames a lack of room.
- **Cause:** the job's frees waited for a session with that lender, and its caretaker did nothing while others heard the job.
- **Fix:** [caretakers decide for each slab](job-that-reaches-one-lender-gets-no-repair.md). One drops a copy once two hosts have newer ones, and ends its promises when its lender leaves.
- **Test:** the simulator's `a_lender_that_a_running_job_cannot_reach_is_drained`.
- **Cost:** none beyond that fix's.
