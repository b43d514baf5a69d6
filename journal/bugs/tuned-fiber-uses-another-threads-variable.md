# A tuned fiber that changed threads went on using its first thread's variable

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** two threads took turns to run one fiber. Their tallies were 500 and 500 in the stock build, and 1000 and 0 once tuned.
- **Cause:** LLVM computes the address of a thread-local variable once for each call of a function. The program prevented that by an accessor in another file, which tuning inlined.
- **Fix:** in C and C++, tuning inlines no function that [asks for the thread](../../crates/pass/src/settle/threads.rs): by a thread-local variable, `errno`, `pthread_self` or assembly. If LLVM would learn from an import that such a call can be
  moved, its file stands alone. At `-O0` the stock build asks anew each time, so such a function stays unoptimised, and is not tuned.
- **Not covered:** Rust and files with `-flto`, whose stock builds already need `noinline`, which tuning respects.
- **Test:** `a_fiber_that_changes_threads_uses_each_ones_variable` in `tests/e2e/tests/tuning/sameness.rs`, with an accessor in another file, a large one, and one at `-O0`; seen to fail without the fix.
- **Cost:** a loop that calls such a function keeps that call. Not measured.
