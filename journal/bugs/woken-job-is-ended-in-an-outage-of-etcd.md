# A job that woke in an outage of etcd was ended, although its data was safe

**Status:** mended. It came with [the bound on a standstill](cut-off-job-outwaits-its-timeout-for-ever.md), and was never released.

- **Found by:** a test from outside, on a build from just before the fix.
- **How it showed:** a job was paused through a rolling restart, and continued while etcd was down. It ended with 69 at `--unreachable-timeout`.
- **Cause:** it had worked for a second before its standstill, so the bound applied. That asked only the lenders which the job knew, and all had been replaced.
- **Fix:** a standstill has no bound if the agent has been suspended since its last good permit, or is meanwhile.
- **Test:** `a_job_that_wakes_without_etcd_and_its_lenders_outwaits_its_timeout`.
- **Cost:** such a job waits for etcd even if its data is really lost.
