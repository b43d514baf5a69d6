# A table whose length only the link knows was computed fused

**Status:** mended, and [since then in another way](tables-differ-under-other-flags.md).

- **Found by:** a tester of [the fix](multiply-add-of-globals-is-folded-fused.md) for globals.
- **How it showed:** a count was 2,062,500 for 1,968,750, untuned.
- **Cause:** the trial compilation ran after the link had made that length a constant.
- **Fix:** it runs on each file's own bitcode, from before the link.
- **Test:** `tables_whose_length_only_the_link_knows_or_that_come_from_records` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** a second link parses each file's bitcode once more.
- **Attempts to break it:** a tester's notes: a bound from a global, in a static function whose namesake in another file is computed, and inline functions shared by two
  files, under six sets of flags, untuned and tuned; held.
