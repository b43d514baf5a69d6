# A library with its own copy of libstdc++ switched all sections off

**Status:** mended.

- **Found by:** a tester of [the fix](preloaded-new-with-static-libstdcxx-is-trusted.md) that had caused it.
- **How it showed:** a tuned job took 48,900 faults for 77, without a word.
- **Cause:** that copy's `operator new` counted as foreign for the whole job.
- **Fix:** such a copy does only if it [is preloaded](preloaded-new-is-trusted-without-pie.md).
- **Test:** `a_library_with_its_own_copy_of_the_cpp_library…` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** such a program's loops empty their buffers at each `new`.
- **Attempts to break it:** a tester's notes: its "tuning has seen the others" fails for a library that is upgraded or swapped after the tuning; wrong answer
  ([library-that-gains-a-new-after-tuning-is-trusted](library-that-gains-a-new-after-tuning-is-trusted.md)).
