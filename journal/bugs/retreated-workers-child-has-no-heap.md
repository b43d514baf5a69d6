# After a worker's runtime had retreated, its children had no heap

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a forked Python child started a thread, forked, and lowered its limit on files. Its next child died by `SIGSEGV`.
- **Cause:** each prepared fork leaves the far range closed to unprepared ones, and after a retreat nobody opened it again.
- **Fix:** the retreat does.
- **Test:** `workers.rs`, `a_child_that_loses_its_runtime…`.
- **Cost:** none.
