# `mallinfo` and `M_PERTURB` ignored the far heap

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the figures stood still as the heap grew, and new blocks had no pattern.
- **Cause:** both were passed on to glibc, whose heap a job does not use.
- **Fix:** the runtime adds its own figures, in whole spans, and fills its own blocks. `malloc_info` and `malloc_stats` still print only glibc's, and what `realloc` adds has no pattern.
- **Test:** `mallinfo_and_m_perturb…` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix.
- **Cost:** one more test in `malloc` and in `free`; not measured.
