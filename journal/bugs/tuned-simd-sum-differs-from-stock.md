# Tuning changed a sum under `omp simd` or `-ffast-math`

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** 30 million `float` products came to 67278344 in the stock build, and to 64959992 once tuned.
- **Cause:** [an earlier fix](float-sums-differ-from-run-to-run.md) took the licence to reorder from each loop that is copied, so that its versions agree. They then agreed with no build of the user's.
  And code that kept the licence was optimised again, with other inlining, which changed its results too.
- **Fix:** a file with [any such licence](../../crates/pass/src/settle/licence.rs) [keeps its machine code](../../crates/driver/src/link/relink/loose.rs), and `farside tune` says so. That covers reordering, fusing, reciprocals,
  approximations, assumptions about NaNs, infinities and zeros, and pragmas that ask to vectorise a loop of floats. `rewrite/rounding.rs` is gone; 1a2f8d8f has it. The same mistake, elsewhere:
  - If the link compiled such a file, no object is compiled again, since only the same LTO gives the same code.
  - Clang's passes for a fat object are not quite the stock ones. So `farside-cc` compiles such a file a second time, as it does one with coroutines. No difference had been seen.
  - A strict file inlined its own copy of an inline function, where the stock build calls the loose file's copy.
  - A loop of integers with a pragma could gain floats by inlining. It now loses the pragma first.
- **Weighed, and not built:** to keep only the loose functions, by running clang's remaining passes on them. That gives the stock IR. But the code generator reorders and fuses too, by the depth of the machine
  instructions, and by options that bitcode does not record. And a small program's loops are all inlined into `main` by then.
- **Test:** `sums_that_may_be_reordered_are_the_stock_builds…` in `tests/e2e/tests/tuning/sameness.rs`; `results_that_are_left_to_the_compiler…` and the next two in `relinking.rs`. All four were seen to fail without the fix.
- **Cost:** every loop of such a file goes by page faults, as in an untuned program, and the file takes twice as long to compile. With `-flto` that is the whole program. No benchmark has such a flag; not measured.
