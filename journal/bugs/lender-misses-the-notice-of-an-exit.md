# A lender that was away for over an hour listed an ended job again

**Status:** mended.

- **Found by:** reading.
- **How it showed:** only in the directory's own test. The job would be `silent`, keep its memory on that lender, and count against its owner's quota.
- **Cause:** the notice of an exit lasts an hour, and lenders write back the entries that etcd lacks.
- **Fix:** a lender first looks for the job in the history, which lasts a week, and posts the notice again if it is there.
- **Test:** `a_lender_that_has_missed_the_notice…` in `crates/directory/tests/etcd.rs`. Seen to fail without the fix.
- **Cost:** one reading of the history since the job's start, for each entry that is written back.
- **Left:** after more than a week, or for a job that left no history, it takes `farside cancel --forget`.
