# A restored etcd forgot a cancellation

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a suspended job that had been cancelled woke and ran on.
- **Cause:** only etcd had the order.
- **Fix:** the job's lenders write it back for the rest of its hour, as they do the job's entry.
- **Test:** `a_cancellation_comes_back…` in the tests of `directory`.
- **Cost:** none.
