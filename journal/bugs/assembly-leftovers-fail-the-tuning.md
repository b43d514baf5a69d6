# Three more kinds of assembly failed the tuning

**Status:** mended, but for the macro with `--scope ran`.

- **Found by:** a tester of the fixes for assembly.
- **How it showed:** a name with `$`, a macro that one function defines for another, and `.comm`.
- **Cause:** each was missing from the rule for its kind.
- **Fix:** they are in it.
- **Test:** `assembly_with_a_dollar_in_a_name…` and `assembly_that_defines_a_common_symbol…` in `tests/e2e/tests/relinking.rs`; seen to fail without the fix. `tests/bugs/another-functions-macro-fails-the-tuning` is expected to fail.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's script passes. Nothing new was tried.
