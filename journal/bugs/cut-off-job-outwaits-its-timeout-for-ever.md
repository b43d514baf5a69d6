# A job that lost etcd and its lenders while it computed never ended

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it stood still for good, whatever its `--unreachable-timeout`.
- **Cause:** only a read that was already waiting set a deadline, and a stopped job reaches no further read.
- **Fix:** the deadline also holds for a job any of whose own threads has run in the 5 s before its standstill. A job that sleeps still outlives any outage, and so does one whose standstill began under an earlier agent. One that was suspended with its agent waits for etcd, as its data may have moved.
- **Test:** `a_job_that_computes_as_it_loses_etcd_and_its_data…`.
- **Cost:** none while the job has a fresh permit.
