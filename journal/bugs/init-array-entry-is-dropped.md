# An initialiser that a variable puts into `.init_array` never ran

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a table stayed empty, at plain `-O2` and untuned.
- **Cause:** ThinLTO dropped the variable, which no code names.
- **Fix:** that of [a script's tables](script-kept-table-is-dropped.md).
- **Test:** `variables_that_assembly_changes…` in `tests/e2e/tests/toolchain/relinking.rs`. Its finder's script was seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Global, weak and hidden variables in `.init_array.N`, `.preinit_array` and `.fini_array` ran in the stock order under
  `--gc-sections`, untuned and tuned.
