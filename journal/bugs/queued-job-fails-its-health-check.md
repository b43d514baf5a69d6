# A job in the queue failed its health check

**Status:** mended.

- **Found by:** a tester of the operator's tools, as a lead.
- **How it showed:** `/health` answered 503 while the job waited for its reservation, so a supervisor would restart it, at the end of the queue.
- **Cause:** the check asked the program, which had not started.
- **Fix:** until it starts, the answer is a warning with status 200.
- **Test:** `a_job_in_the_queue_warns…` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: /health gave 200 with a warning in the queue, 200 once the job ran, and 503 while it was stopped. It held.
