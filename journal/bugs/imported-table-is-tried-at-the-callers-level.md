# A table from a file of another level came out otherwise

**Status:** mended, and [since then in another way](tables-differ-under-other-flags.md).

- **Found by:** a tester of [the fix](settled-multiply-add-differs-from-stock.md) for computed tables.
- **How it showed:** a table of an `-O3` file differed when an `-O2` file used it.
- **Cause:** its imported copy was tried, and compiled, at the caller's level.
- **Fix:** a function whose table the compiler may have computed is not inlined.
- **Test:** `arithmetic_on_globals_and_a_table_from_a_file_of_another_level` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none measured.
- **Attempts to break it:** a tester's notes: Six pairs of levels (-O1, -O2, -O3, -Os) and two table sizes, also through an always_inline function: all matched, untuned and
  tuned.
