# A computed table beside other arithmetic differed from the stock build's

**Status:** mended, and [since then in another way](tables-differ-under-other-flags.md).

- **Found by:** a tester of [the fix](table-from-constant-records-differs.md) that had caused it.
- **How it showed:** a last bit differed, untuned.
- **Cause:** the trial gave one verdict for a whole function.
- **Fix:** each block is tried in a copy of its own.
- **Test:** `tables_whose_length_only_the_link_knows…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a function is optimised up to eight more times at a second link.
- **Attempts to break it:** a tester's notes: seven functions with several blocks of tables (chained, through a local array, branching, recursive, with `pow`), at -O2,
  -O3 and -march=native, matched the stock build, untuned and tuned.
