# `bad_alloc` through a loop built with `-fno-exceptions` left signals waiting

**Status:** mended.

- **Found by:** reading, in the test from outside; reproduced by the author of the fix.
- **How it showed:** after its caller had caught the exception, a signal's handler did not run.
- **Cause:** such a call of `new` claims not to unwind, so the loop kept its frame over it, and nothing left that frame.
- **Fix:** `new` is always taken to throw. Without a landing pad, the loop leaves its frame before the call.
- **Test:** `signals_arrive_after_new_has_thrown_through_a_loop_without_exceptions` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** under `-fno-exceptions` a loop empties its buffers at each `new`. Not measured.
- **Attempts to break it:** a tester's notes: six ways to throw through a loop built with `-fno-exceptions` (a wrapper of `new`, aligned `new`, `reserve`, `at`, and a
  callback with and without nothrow `new`), each inlinable and not, ran tuned and far. The signal arrived and the sum was right in all twelve.
