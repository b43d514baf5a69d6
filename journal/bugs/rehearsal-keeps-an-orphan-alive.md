# A rehearsal keeps an orphan alive

**Status:** open.

- **Found by:** a test from outside of the fix that caused it.
- **How it showed:** a child that ends when `getppid()` is 1 did not, and each run waited a minute for it.
- **Cause:** the rehearsal adopts orphans, [to wait for their output](rehearsal-misjudges-scripts.md).
- **Fix:** none has been tried. Without the adoption, unfinished outputs were called the same, which is worse.
- **Test:** `tests/bugs/rehearsal-keeps-an-orphan-alive`.
- **Cost:** none.
