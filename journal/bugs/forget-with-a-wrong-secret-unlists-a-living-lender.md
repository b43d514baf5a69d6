# `drain --forget` with a wrong secret removed a living lender

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** it exited with 0, and the lender stayed unlisted with its data.
- **Cause:** an entry that could not be verified was deleted before any check for life.
- **Fix:** that is refused while the entry has a lease, or any lender answers at its address.
- **Test:** `a_wrong_secret_forgets_only_a_dead_lender` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** none.
