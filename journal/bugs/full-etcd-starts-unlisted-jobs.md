# Jobs started unlisted while etcd was full

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** two queued jobs of 60 MiB ran under a quota of 80.
- **Cause:** a job started without waiting for etcd to record that. The failed write also ended the renewal of its lease.
- **Fix:** a job starts only once etcd has its entry, under the lease with which it read the lists. Otherwise it gives its room back, and waits. A lease is renewed although etcd is full, and the message says that it is.
- **Test:** `a_job_stays_in_the_queue_while_etcd_is_full` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** one write to etcd before a job with a reservation starts.
