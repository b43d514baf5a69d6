# A crash reporter took away all of a tuned job's buffers

**Status:** mended for the reporters of five runtimes, and not for a program's own.

- **Found by:** reading the limits, and confirmed by a test from outside.
- **How it showed:** beside any handler of `SIGSEGV`, a small gather and scatter took 5.5 s in place of 1.0.
- **Cause:** every handler of a fault was taken to be one that reads the heap or recovers.
- **Fix:** [reporters are told apart](../crash-reporters-keep-their-buffers.md).
- **Test:** `only_a_librarys_crash_reporter_leaves_the_buffers`.
- **Cost:** setting a fault's handler looks up its library. That was not timed.
- **What is left:** see that page.
