# In Rust, each level of a recursion gained the variables of another crate's function

**Status:** mended.

- **Found by:** reading, after [the fix for fibers](unseen-recursion-overflows-a-fiber.md).
- **How it showed:** even untuned, a level that called another crate's helper took 224 bytes, and 32 in the stock build.
- **Cause:** our link inlines between crates, and rustc does not. The link also inlined a large public function into its only caller, which rustc cannot know to be the only one.
- **Fix:** unless the profile asks for LTO, those calls are [marked before the link](../../crates/pass/src/frames/kept_calls.rs). Tuning lifts the marks everywhere but in plain copies, which get their own copies of small callees.
  A debug build with an optimised dependency gets the optimising code generator.
- **Test:** `a_recursion_gains_no_variables_that_rustc_keeps_apart` in `tests/e2e/tests/toolchain/builds.rs`; seen to fail without the fix.
- **Cost:** each optimised link rewrites all of Rust's bitcode once. An untuned program, and the cold part of a large tuned one, lose inlining that the stock build never had. The core jobs' counts are as recorded; times were not measured.
- **Weighed:** to mark only the calls in cycles. Nearly every function that calls through a pointer may be in one. And to forbid ThinLTO to import, which would also undo rustc's inlining inside a crate.
