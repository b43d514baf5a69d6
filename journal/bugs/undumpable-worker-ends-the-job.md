# A forked child that was not dumpable ended its job when it grew

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** status 78, for an ordinary user.
- **Cause:** such a process cannot open its own `mem` and `pagemap`, and found that out only when it could no longer stay local.
- **Fix:** it looks first, and stays local.
- **Test:** `workers.rs`, `a_child_that_loses_its_runtime…`; seen to fail without the fix.
- **Cost:** none.
