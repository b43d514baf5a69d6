# Tuning inlined `naked` and `noinline` functions of a program built at `-O0`

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the tuned program died of `SIGSEGV`.
- **Cause:** `noinline` was removed along with `optnone`, though clang's marking cannot be told from the programmer's. The rule:
  such attributes hold.
- **Fix:** `noinline` stays, except on the C++ library's own functions, and a `naked` function is not touched. Assembly with a
  named label is never copied.
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `naked_noinline_and_labelled_functions_are_left_whole`; seen to fail without the fix.
- **Cost:** at `-O0` a loop's calls of the program's own functions stay calls, so more loops fall to the general tier. Not
  measured.
- **Attempts to break it:** a second engineer tried C++ at `-O0` and `-O2`, with a `naked` function behind a pointer. The program's own
  `noinline` specialisation of `std::hash` was inlined at `-O0`. That is mended by looking at a function's source file, and tested by
  `only_the_cxx_librarys_own_functions_lose_noinline` in `crates/pass/src/canonicalise.rs`.
