# A restored etcd revived a replaced job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a suspended script was replaced, etcd was restored, and the script woke and published beside its rerun.
- **Cause:** only etcd had the order, the notice of the exit and the rerun's note. Lenders [wrote orders back](restored-etcd-forgets-a-cancellation.md) only for jobs that they still had.
- **Fix:** each lender remembers its last 1,024 jobs that were cancelled or given up, and ends any that is listed again. A running rerun writes its note again after an outage.
- **Test:** `a_replaced_job_ends_when_it_wakes…` in `reruns.rs`, in the soak. Its first form hung in its set-up: it awaited a line that a lender does not log if the rerun's call comes before etcd's news.
- **Cost:** one more read in each of a rerun's looks during an outage.
- **What cannot be known:** nobody has the fact if the rerun is over, the old job's lenders have all restarted, and the backup is older.
- **Later:** a rerun [waits for a suspended job](replaced-job-publishes-before-it-hears.md), so that takes a job which was also out of reach, and a rerun that has said that it presumes it dead. That [has no cure](replaced-job-publishes-before-it-hears.md#a-frozen-job-has-no-cure): no record of the rerun is left anywhere.
