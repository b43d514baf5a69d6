# A recursive search took 13 times the stack once tuned

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** it died of `SIGSEGV` at a seventh of the depth that the stock build reaches.
- **Cause:** all versions share one frame, which held two copies of strings for `strcmp`. The rule: a program that fits its stack
  in the stock build fits it when tuned.
- **Fix:** if a function that may recurse has no room for such copies, the call moves to a function of its own. Frames still grow,
  so the runtime gives a tuned program stacks 32 times as large (`crates/runtime/src/stacks`, from f562073). Beyond that, and on
  stacks that do not grow, it [runs a plain copy](tuned-recursion-overflows-a-fiber.md).
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `recursive_frames_stay_small_and_jumps_stay_jumps` and
  `a_recursion_that_nearly_fills_its_stack_in_the_stock_build_still_fits_once_tuned`; seen to fail without the fix.
- **Cost:** an endless recursion touches 256 MiB before it dies, and glibc keeps no stack of that size for reuse. Not measured.
- **Attempts to break it:** a second engineer tried a search 90,000 calls deep, one on a thread of 256 KiB, and Lua's overflows of
  its own stack and parser; found nothing. The deepest recursion of each build was not compared.
