# A library with its own copy of libstdc++ switched all sections off

**Status:** mended.

- **Found by:** a tester of [the fix](preloaded-new-with-static-libstdcxx-is-trusted.md) that had caused it.
- **How it showed:** a tuned job took 48,900 faults for 77, without a word.
- **Cause:** that copy's `operator new` counted as foreign for the whole job.
- **Fix:** only [a preloaded one](preloaded-new-is-trusted-without-pie.md) does. Tuning has seen the others.
- **Test:** `a_library_with_its_own_copy_of_the_cpp_library…` in `tests/e2e/tests/sameness.rs`; seen to fail without the fix.
- **Cost:** such a program's loops empty their buffers at each `new`.
- **Attempts to break it:** none yet by anyone but its author.
