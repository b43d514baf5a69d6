# A library that was named by its bare file name failed the link under `--as-needed`

**Status:** mended.

- **Found by:** a tester of [the fix](as-needed-drops-a-library-that-stock-keeps.md) that had caused it.
- **How it showed:** "unable to find library".
- **Cause:** lld was told to search for it.
- **Fix:** it is named as GNU ld's trace names it.
- **Test:** `dead_code_that_is_named_like_an_instruction…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's script passes. Nothing new was tried.
