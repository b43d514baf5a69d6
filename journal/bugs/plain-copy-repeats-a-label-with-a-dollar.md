# A label with a dollar sign or quotes failed the tuning

**Status:** mended.

- **Found by:** a tester of [the fix](plain-copy-repeats-assembly-and-hides-the-caller.md) for other labels.
- **How it showed:** "symbol is already defined".
- **Cause:** it was not taken for a name, so its function was copied.
- **Fix:** it is.
- **Test:** `a_function_knows_its_caller_and_defines_its_names_once` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: `$here`, `here$1` and `.Lhere` held. `"my label" :` with a space before the colon, and `here@x`, still failed the tuning
  (once each; not filed).
