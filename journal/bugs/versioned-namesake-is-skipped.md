# A library's own `clone` or `close` was skipped if it had a symbol version

**Status:** mended.

- **Found by:** the author of [the fix](linked-librarys-close-is-skipped.md) for such functions without a version.
- **How it showed:** the program called the C library's function in its place.
- **Cause:** that fix passed over the name altogether, so that the callers of the C library's version kept theirs.
- **Fix:** each reference that asks for the library's version, or for none, is [bound to the library](../../crates/runtime/src/c_library/bindings.rs).
- **Test:** `a_namesake_with_a_version_gets_the_calls_that_ask_for_it` in `tests/e2e/tests/memory/stand_ins.rs`; seen to fail without the fix.
- **A second fix:** `dlsym`, and a plug-in that `dlopen` loads, still found our stand-in first, since the loader takes a symbol without a version for any version.
  The C library's entry already leads to the stand-in, so the runtime now withdraws its own symbol: the loader passes by one whose value is zero.
  The test is `a_plug_in_and_dlsym_find_a_namesake_with_a_version`, which crashed without it.
- **Cost:** for each such name, a look at every file's bindings at the start.
- **Attempts to break it:** a tester's notes: A versioned library that wraps `close`, `mmap`, `munmap`, `sigaction`, `fork` and `dup2` got the calls that it gets in the
  stock build, with and without PIE and `-z now`, in a job too. libbsd's `closefrom` did a job no harm.
  A tester of the withdrawal opened two plug-ins, which want the library's `close` and `clone` and the C library's `close`: lazily, globally and with `RTLD_DEEPBIND`. Those, `dlvsym` for each version
  and `RTLD_NEXT` gave the stock answers, with and without PIE, in a job too. The release before crashed.
