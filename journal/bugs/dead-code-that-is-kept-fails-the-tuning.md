# Dead code that the second link kept failed the tuning

**Status:** mended.

- **Found by:** a tester of [the fix](script-kept-table-is-dropped.md) that had caused it.
- **How it showed:** "undefined symbol", under `--gc-sections`.
- **Cause:** a function was kept for a script, or for a word of assembly, although the first link had thrown it away.
- **Fix:** only what the first link kept is kept.
- **Test:** `dead_code_that_is_named_like_an_instruction…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** one more link for such a program.
- **Attempts to break it:** a tester's notes: The finder's script passes. A Rust program whose C part has a placed variable and one that assembly names tuned under
  `--gc-sections`, and printed the same.
