# A job was admitted before a restored etcd had caught up

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** 120 MiB were reserved under a quota of 80; and a rerun ran beside the job that it replaced.
- **Cause:** the backup's leases made its lists look current.
- **Fix:** the lenders are the witnesses. A job with a quota or with `--replaces` waits while they know a job that has neither an entry nor a notice of its exit. A reservation is not refused for good while lenders are registering again.
- **Test:** `a_quota_counts…` and both `a_rerun…` in `etcd_lists.rs`. Each was seen to fail without the fix.
- **Cost:** up to 15 s for each such job, while a job stays unlisted.
- **Not chosen:** waiting without a limit. A job whose agent is dead, and whose lenders never saw its entry, would stop the queue for good. A job that is replaced meanwhile ends when it is back in touch.
- **Later:** a job with a quota waits beyond the 15 s if the unlisted holds, were they its owner's, would exceed that quota. That ends when they are abandoned. See `however_long_that_takes…`, seen to fail.
- **Later still:** [a rerun waits for a job that is connected](rerun-goes-on-beside-an-unlisted-job.md), and [a lone lender is not ready](lone-lender-in-an-emptied-etcd-is-ready.md).
