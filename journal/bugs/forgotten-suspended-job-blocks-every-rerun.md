# A suspended job that had been forgotten blocked every rerun

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** once the notice of its exit had run out, all reruns waited for etcd to list it.
- **Cause:** the lenders still reported its connections.
- **Fix:** they leave out those of jobs that have ended.
- **Test:** `a_forgotten_job_that_sleeps_on_holds_up_no_rerun`.
- **Cost:** none.
