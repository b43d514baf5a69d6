# The first lender in an emptied etcd was ready at once

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it passed `/ready` after 0.2 s, with 52 MiB in one copy.
- **Cause:** it trusted one reading of a list that had only itself.
- **Fix:** it must have been listed for 4 s without a break, and waits up to 10 s while others are registering again. Lenders without a lease are asked too. A newcomer to an empty etcd has no evidence but time.
- **Test:** `the_first_lender_in_an_emptied_etcd…` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** 4 s for each lender of a rolling update.
- **Later:** it [waits for a second host](lone-lender-in-an-emptied-etcd-is-ready.md), however long.
