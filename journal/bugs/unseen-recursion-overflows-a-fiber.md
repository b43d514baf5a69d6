# A recursion whose cycle could not be seen overflowed a fiber's stack

**Status:** mended in tuning. It has two relatives: [a constant excess](programs-own-stack-guard-trips-once-tuned.md), and [inlining between Rust's crates](rust-recursion-gains-another-crates-variables.md).

- **Found by:** reading; and a test from outside, at 1a2f8d8f, in which a callback of `twalk` overwrote the table below its stack.
- **How it showed:** a function that recurses as the callback of `lfind` took 336 bytes a level on a fiber once tuned, and 112 in the stock build.
- **Cause:** its [plain copy](tuned-recursion-overflows-a-fiber.md) was made after inlining. That was so where no cycle could be seen, and in all of Rust. And even an early copy went through `-O3` several times more.
- **Fix:**
  - [Cycles](../../crates/pass/src/frames/cycles.rs) now include the world outside the bitcode, which may call whatever is exported or has its address taken.
  - Each cycle has a function that is [copied before any inlining](../../crates/pass/src/frames/plain.rs), with the local functions that it calls. Copies call copies, so the tuned code is inlined as before.
  - Copies are [frozen](../../crates/pass/src/frames/frozen.rs): they get clang's own remaining passes and none of ours. So are the recursions in the cold part of a large program.
    In Rust and under `-flto` the stock build inlines after writing bitcode, so there a copy first gets one round of inlining, which is like the stock one and not the same.
  - On a stack that cannot grow, a recursion runs its copy from the second level on, not from the fourth.
  - No function of C or C++ but `main` gains a callee's variables of over 2 KiB, even if it does not recurse.
- **Wrong turns:** the start file names `main`, which put every function in a cycle. With more functions that choose, three tuned frames no longer reached a fiber's loops, so there are now eight, of different functions.
  Copies had no source lines, which now showed in the core of every overflow; they have them.
- **Test:** `a_recursion_through_a_library_keeps_its_frames_on_a_fiber` and `recursions_in_rust_keep_their_frames_on_a_fiber` in `tests/e2e/tests/tuning/sameness.rs`; both seen to fail without the fix.
- **Cost:** more functions are compiled twice, and ask the runtime at each call. Below the first level of a recursion on a fiber, its local callees go by page faults too. The core jobs' counts are as recorded; times were not measured.
