# Three more kinds of assembly failed the tuning

**Status:** mended.

- **Found by:** a tester of the fixes for assembly.
- **How it showed:** a name with `$`, a macro that one function defines for another, and `.comm`.
- **Cause:** each was missing from the rule for its kind.
- **Fix:** they are in it. A module that defines a macro is not cut.
- **Test:** `assembly_with_a_dollar_in_a_name…` and `assembly_that_defines_a_common_symbol…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix. `assembly_that_uses_another_functions_macro…` covers `--scope ran`.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's script passes. Nothing new was tried.
