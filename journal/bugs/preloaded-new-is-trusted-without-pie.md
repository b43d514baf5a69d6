# A preloaded `operator new` was trusted in a program without PIE

**Status:** mended.

- **Found by:** a tester of [the fix](preloaded-new-with-static-libstdcxx-is-trusted.md) that had caused it.
- **How it showed:** its new-handler read old values.
- **Cause:** such an executable seems to define a function whose address it takes.
- **Fix:** the job looks at every library that defines it, and asks whether that is in `LD_PRELOAD`. One in `/etc/ld.so.preload` is not noticed.
- **Test:** `an_operator_new_that_comes_only_after_the_tuning_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: a `new` preloaded by path, by bare name in a list and by a symbolic link, outside and inside `farside run`, in a program
  with PIE; held.
