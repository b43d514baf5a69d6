# An inlined wrapper of `malloc` hid a refusal

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** a trial allocation of 10 GiB was granted by a cluster of 512 MiB, and a real refusal left `errno` at 0.
- **Cause:** LLVM drops a `malloc` whose `free` it can see, and takes `malloc` to leave `errno` alone. The stock build saw only one side.
- **Fix:** [the allocations that the first compilation left](../../crates/pass/src/settle/mod.rs) are ordinary calls to the second.
- **Test:** `a_refusal_shows_through_a_wrapper_of_malloc` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** LLVM keeps fewer values in registers across `malloc`. Not measured.
- **Attempts to break it:** a tester's notes: a throwing wrapper of `malloc` held, locally and far. One of `new[]` still hides the refusal once tuned
  ([refusal-hidden-by-inlined-new-wrapper](refusal-hidden-by-inlined-new-wrapper.md)).
