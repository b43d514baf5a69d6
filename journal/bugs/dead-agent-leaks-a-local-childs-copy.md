# A killed agent left a local child's copy on the lenders

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** later syncs and steps got `ENOMEM`, and a sync that was under way `ENOTSUP`.
- **Cause:** the agent's notes did not name that heap, and the child called only once.
- **Fix:** the successor frees the heap, and the child calls again.
- **Test:** `syncs.rs`, `a_local_childs_copy_does_not_outlast_the_agent…`.
- **Cost:** none.
