# A test for NaN was folded away by its caller's `-ffast-math`

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a count of missing values was 0 for 1,000,000, although the test was in a file without that flag.
- **Cause:** the second link inlined between files, where one file's assumption reached the other's test.
- **Fix:** an untuned link imports nothing, unless the first link did. In a tuning, a file that assumes ordinary numbers neither lends nor borrows code, if any other file is strict.
- **Test:** `a_test_for_nan_in_a_strict_file_survives_a_caller_that_assumes_none` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** loops that cross such a file's border are served less well, and an untuned loop gets no hint from another file's code. Not measured.
- **Attempts to break it:** a tester's notes: a file that only passes a number on held under `-ffast-math` and `-fno-honor-nans`, and a library of mixed files tuned
  rightly. Under `-fno-honor-infinities` a strict `isinf` is still folded once tuned (second case of
  [rounding-mode-set-by-a-shared-library-is-lost](rounding-mode-set-by-a-shared-library-is-lost.md)).
