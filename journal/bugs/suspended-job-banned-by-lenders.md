# A suspended job lost its reservation, and was barred by lenders that it had not used yet

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** after a suspension longer than `--job-grace`, a job got a fraction of its `--reserve` from a mostly empty cluster.
- **Cause:** lenders that only held its reservation had no connection from it, so they took it for dead. Whoever keeps memory for a job must be able to see that it lives.
- **Fix:** a job with a reservation keeps a session with every lender. A lender bars a reclaimed job only if it dropped a copy or a promise of that job's, so a
  job that was suspended in the queue is not barred either.
- **Test:** `leases.rs`, `a_suspended_job_keeps_its_reservation…`; seen to fail without the fix.
- **Cost:** one more connection, and a heartbeat a second, for each lender that such a job does not use.
- **Attempts to break it:** A second engineer stopped a job and its agent for 20 s, past the lease, while a greedy job filled the cluster. It was listed as `silent`, its owner's next job
  waited, and it then got its reserved memory. `--job-grace` was not exceeded.
