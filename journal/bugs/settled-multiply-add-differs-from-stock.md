# A table that the compiler had computed came out otherwise

**Status:** mended, and [since then in another way](tables-differ-under-other-flags.md).

- **Found by:** a tester of [the fix](inlining-across-files-fuses-multiply-add.md) that had caused it.
- **How it showed:** `-1 + i * 0.1` over 32 entries gave 0 where the stock build has 5.55e-17, and so another count.
- **Cause:** the stock compiler unrolls that loop after it has saved the bitcode, and then computes it fused.
- **Fix:** a trial compilation at the file's own level shows whether that happened. Such calls are left open.
- **Test:** `a_table_that_the_compiler_computes_is_the_stock_builds` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** functions with such calls are optimised once more at a second link.
- **Attempts to break it:** a tester's notes: twelve tables under eleven sets of flags, and eight pairs of levels. It broke three ways: globals that are never written are
  folded fused, even untuned ([multiply-add-of-globals-is-folded-fused](multiply-add-of-globals-is-folded-fused.md)); a table in a file of another level differs once
  tuned ([imported-table-is-tried-at-the-callers-level](imported-table-is-tried-at-the-callers-level.md)); and so do tables under three other flags
  ([tables-differ-under-other-flags](tables-differ-under-other-flags.md)).
  A tester's notes: Ten loops over libm functions with -fno-math-errno, with and without libmvec, matched the stock build. Tables from constant records did not at
  9e6d109, and do at a507aaf.
