# `a * b + c` over globals that are never written was fused

**Status:** mended, and [since then in another way](tables-differ-under-other-flags.md).

- **Found by:** a tester of [the fix](settled-multiply-add-differs-from-stock.md) for computed tables.
- **How it showed:** a count was 1,571,431 for 1,428,574, untuned.
- **Cause:** the trial compilation knew what only the link knows: that nobody writes those globals.
- **Fix:** no load but one from a constant table counts as something that the first compilation could have known.
- **Test:** `arithmetic_on_globals_and_a_table_from_a_file_of_another_level` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Twenty functions over tables, records, local arrays and other files' constants, at -O2, -O3 and -march=native. The new rule
  for loads broke tables from constant records, 2-D tables and local arrays, and a loop bound from a global was still fused; at a507aaf all twenty match the stock build
  at -O2 and -O3.
