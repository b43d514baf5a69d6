# With `-mcmodel=large`, no exception was caught

**Status:** mended, and [since then in another way](exception-behind-an-empty-function-aborts.md), which also serves `-flto` and lets such a program be tuned.

- **Found by:** a tester of the link.
- **How it showed:** a C++ program aborted where the stock build runs.
- **Cause:** lld puts `.ltext` and `.text` on either side of `.eh_frame_hdr`, and sorts that table wrongly.
- **Fix:** GNU ld links a program that has both such code and tables for exceptions.
- **Test:** `an_exception_is_caught_in_the_large_code_model` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a program cannot be tuned. One without such tables, as in C, is still linked by lld, so `backtrace` may not work in it.
- **Attempts to break it:** the finder also saw the unwinder abort with `-fbasic-block-sections=all`, which that later fix mends.
  A tester's notes: A C++ program of five files with an archive caught its exceptions, with and without PIE and `--gc-sections`, and so did a shared library. With
  `-mcmodel=medium` it still gets its hints.
