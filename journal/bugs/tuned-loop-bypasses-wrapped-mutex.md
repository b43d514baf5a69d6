# Tuned code skipped the program's own mutex functions, `memcmp` and `memchr`

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** of 100,000 calls, ten reached a wrapper that was linked with `--wrap`. The test shows the same for wrappers
  in a library.
- **Cause:** the runtime's imitation was chosen by the symbol's name. The rule: a name is trusted only if it means the C library's
  function.
- **Fix:** names in `--wrap` and `--defsym` count as the program's own. And at run time an imitation is used only if the function
  that would have been called is glibc's, or the runtime's stand-in with glibc's behind it.
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `the_linkers_wrappers_see_every_call` and `a_librarys_wrappers_see_every_call`; seen to
  fail without the fix.
- **Cost:** a load and a comparison when a line is away; wrapped calls fault. Not measured.
- **Attempts to break it:** a second engineer counted the calls of a wrapped `pthread_mutex_lock` in a scatter over 64 locks, with
  several budgets and governors; none was missed.
