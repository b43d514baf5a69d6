# A tuned fiber used another thread's variable if its accessor was weak

**Status:** mended.

- **Found by:** a test from outside, of [the fix for other accessors](tuned-fiber-uses-another-threads-variable.md).
- **How it showed:** two threads' tallies were 1 and 1 in the stock build, and 0 and 2 once tuned. The accessor was in its caller's file, and weak, or built with `-fPIC -fsemantic-interposition`.
- **Cause:** clang infers nothing about a function that may be replaced. The second link knows that it is not. So LLVM found that it has no effect, and moved its call out of the loop.
- **Fix:** a function that asks for the thread, and of whose effects clang said nothing, [gets a call of `llvm.sideeffect`](../../crates/pass/src/settle/threads.rs).
- **Test:** `a_fiber_that_changes_threads_uses_each_ones_variable_if_its_accessor_may_be_replaced` in `tests/e2e/tests/tuning/sameness.rs`. Without the fix, its program printed `1000 0` in both cases.
- **Cost:** the marker takes no instruction. The calls stay where the stock build has them. Not measured.
