# A rerun and another job both got the last of a quota

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** 170 MiB were reserved under a quota of 100, while one lender was paused.
- **Cause:** a rerun takes an earlier place, so it did not count the other job, which had read the list before the rerun came.
- **Fix:** a job with a quota reads the list again once etcd has its start, and returns to the queue if the quota is exceeded.
- **Test:** `a_rerun_and_a_job_in_its_last_try…` in `etcd_lists.rs`, seen to fail.
- **Cost:** one more read for each such job.
- **Found with it:** a fraction without a unit passed for bytes, so `farside resize ADDRESS 0.5` emptied a lender. Every size now refuses that.
