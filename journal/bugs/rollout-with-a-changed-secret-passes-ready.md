# A rolling update went on past lenders with another secret

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the secret's file had changed. Each new lender passed `/ready` at once, all old ones were stopped, and a job that had synced ended with 69.
- **Cause:** readiness counted only entries that it could verify, so the first new lender saw a cluster of one, without data.
- **Fix:** a lender is not ready while one with another secret holds a lease, and logs which. Unverified entries are a reason to hold back, never to act.
- **Test:** `a_lender_with_a_new_secret…` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** a change of the secret cannot roll, even without jobs. One lender with a wrong secret holds up any update until it is stopped.
