# A crash reporter took away all of a tuned job's buffers

**Status:** mended for the usual reporters.

- **Found by:** reading the limits, and confirmed by a test from outside.
- **How it showed:** beside any handler of `SIGSEGV`, a small gather and scatter took 5.5 s in place of 1.0.
- **Cause:** every handler of a fault was taken to be one that reads the heap or recovers.
- **Fix:** [reporters are told apart](../crash-reporters-keep-their-buffers.md).
- **Tests:** the three about reporters and `faulthandler` in `tests/e2e/tests/tuning/exits.rs`; seen to fail without the fix.
- **Cost:** setting such a handler reads up to 1,000 instructions. That was not timed.
- **What is left:** see that page.
