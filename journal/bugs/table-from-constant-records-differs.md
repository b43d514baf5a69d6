# A table from constant records differed from the stock build's

**Status:** mended, and [since then in another way](tables-differ-under-other-flags.md).

- **Found by:** a tester of [the fix](multiply-add-of-globals-is-folded-fused.md) for globals, which had caused it.
- **How it showed:** a last bit differed, untuned.
- **Cause:** only entries of flat tables were given a trial.
- **Fix:** all loads of constants and of local variables are, and such a function stays with the constants when a large module is cut.
- **Test:** `tables_whose_length_only_the_link_knows_or_that_come_from_records` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: 15 shapes from an archive, 12 shapes under six sets of flags, 300 generated tables at three levels, and a C++ program with
  <random> and a coroutine under twelve sets of flags (one, -fsplit-lto-unit, does not link, as before). Broken twice at plain -O2:
  [table-beside-a-local-array-differs](table-beside-a-local-array-differs.md) (new with this fix) and partly-folded-table-differs (older).
