# Tuning failed on an assembler's macro, and on `__builtin_constant_p`

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** errors at the second link. Such a test could also have taken its other branch without a word.
- **Cause:** both mean something else once their function is inlined into another file.
- **Fix:** a file with assembly outside its functions stands alone, and tests for constants are answered before anything is inlined.
- **Test:** `functions_that_mean_something_else_in_another_file` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** nothing is inlined into or out of such a file.
- **Attempts to break it:** a tester's notes: `__builtin_constant_p` and the two builtins for object sizes gave the stock answers at three levels. Broken: a macro that is
  defined inside a function still fails the tuning ([assembly-leftovers-fail-the-tuning](assembly-leftovers-fail-the-tuning.md)).
