# Arithmetic in another file ignored the rounding mode

**Status:** mended, and [since then more widely](rounding-mode-set-by-assembly-is-lost.md).

- **Found by:** a tester of users' programs.
- **How it showed:** intervals that were computed around `fesetround` had no width, and `fetestexcept` missed a division by zero.
- **Cause:** once inlined, two divisions were merged and an unused one dropped. C allows that without `FENV_ACCESS`, but the stock build cannot do it.
- **Fix:** in a program that sets the mode or reads the flags, nothing is inlined between files.
- **Test:** `arithmetic_in_another_file_follows_the_rounding_mode` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a program's loops are tuned file by file. Not measured.
- **Attempts to break it:** a tester's notes: lua and GAP's PageRank, with a file that calls `fetestexcept` so that every file stands alone, tuned and gave the stock
  output. A mode that a shared library sets is still lost once tuned ([rounding-mode-set-by-a-shared-library-is-lost](rounding-mode-set-by-a-shared-library-is-lost.md)).
