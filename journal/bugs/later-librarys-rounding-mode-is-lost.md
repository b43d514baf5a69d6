# A rounding mode was lost if only a library that came after the tuning set it

**Status:** mended: [floating-point arithmetic is no longer inlined between files](../driver-arithmetic-stays-in-its-file.md). `arithmetic_follows_a_rounding_mode_that_a_library_sets_only_after_the_tuning` in
`tests/e2e/tests/toolchain/relinking.rs` was seen to fail before that. The first fix, below, is deleted. It missed a library that is called through a pointer or by a tail call, sets the mode only around a callback, or tests the flags.

- **Found by:** the author of [the fix](rounding-mode-set-by-assembly-is-lost.md) for the code that is there at the tuning.
- **How it showed:** an interval had no width.
- **Cause:** tuning inlines arithmetic between files if no code that it sees sets the mode.
- **Fix:** a program in which it may have done so checks the processor's mode once the libraries' constructors have run, and after each direct call of a library other than the toolchain's.
  The checks are added after all optimisation, and fire only if the mode has really changed. Tuned again with that library, the program is right.
- **Why not more:** never to depend on the mode, nothing could be inlined into or out of any file with a `double` in it, which leaves the loops of ordinary programs to page faults. To search later libraries at the start
  would refuse ordinary programs after an upgrade: most large ones have bytes that look like such an instruction. And to see the other cases, every call through a pointer and every callback would need a check.
- **Test:** `a_library_that_sets_the_mode_only_after_the_tuning_ends_the_program` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** in such a program, one more call after each call of such a library; not measured. It needs a runtime of this release or a later one.
- **Attempts to break it:** a tester's notes: No false alarm came in programs with threads, OpenMP, `-ffast-math` or `fesetround`, nor with exceptions, variadic calls and
  a deep tail recursion through a library. It held.
  A tester of the fix that keeps such files apart broke it with a mixed link. A file without `-flto` and without floating-point numbers still took in the division of a file with `-flto`, and lost its mode.
  Now, if a file with `-flto` has such numbers, all files without it stand alone. `arithmetic_follows_the_rounding_mode_if_only_its_file_has_lto` failed without that.
  A tester of the private copies of inline functions broke those. A large function of integers returned 1, stored 1, or called back with 1. Once it was inlined, its caller's `n / 3.` was computed
  in the usual mode, and the stock build's at run time. Now a file gets private copies only if all its floating-point numbers come from other files' readings, such as a clock's.
  `arithmetic_that_a_large_inline_function_of_integers_feeds_follows_the_rounding_mode` failed without that, in all three ways.
  The rest held, in six pairs of settings (`-ffast-math`, `-frounding-math`, either LTO on one side, `-fPIC -rdynamic`, `--icf=safe`), with and without private copies: addresses of shared templates, static and
  thread-local variables and their guards, exceptions through private copies, computed `goto`, and a shared inline function that tests for NaN. The stricter rule has had no tester but its author.
