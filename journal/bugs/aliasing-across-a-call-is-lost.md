# Memory that was read as another type across a call gave an old value once tuned

**Status:** mended.

- **Found by:** its author, by reading. The limits had called it the program's fault.
- **How it showed:** a `float` was stored by one file, and read as an `int` by another. C forbids that, but the stock build is right, as a call stands between the two. The tuned one printed the value from before the store.
- **Cause:** tuning inlines the call, and LLVM then orders accesses by their types.
- **Fix:** tuning [drops all that bitcode says of types](../../crates/pass/src/settle/mod.rs) before it inlines anything. To drop it only from imported functions would not do: both accesses may be the caller's own, with an empty call between them.
- **Test:** `memory_that_is_read_as_another_type_across_a_call` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** the first compilation has drawn most of the benefit already. Of the 51 C and C++ programs in `bench/jobs` and `bench/programs/corpus`, 49 got the same sections as before, and two got another for one access; those two and the three core jobs stayed within their recorded counts. A kept plan may have to be made again.
- **Attempts to break it:** a tester's notes: No test of aliasing beyond the author's. 170 generated programs, and Lua, SQLite and zstd, gave the right answers once
  tuned.
