# A link on which both linkers agree could not be tuned

**Status:** mended.

- **Found by:** a tester of [the fix](lld-links-another-program-than-gnu-ld.md) that had caused it.
- **How it showed:** `app.a override.a other.a defaults.a` went to GNU ld.
- **Cause:** the test did not know which members are linked.
- **Fix:** as for [the rivals that it missed](rival-definitions-that-the-link-misses.md).
- **Test:** `rivals_that_are_weak_shared_or_static…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: levelDB under CMake (static and shared), Lua and GAP tuned, and gave the stock output far. Five lines on which the linkers
  agree, and which 42b093a tunes, are refused ([agreed-links-still-cannot-be-tuned](agreed-links-still-cannot-be-tuned.md)).
