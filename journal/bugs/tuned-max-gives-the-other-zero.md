# Once tuned, `fmax` and Rust's `max` gave the other zero

**Status:** mended.

- **Found by:** a test of builds from outside.
- **How it showed:** `(-balance).max(floor)` gave 0.0 where the stock build gives -0.0. A loop of `fmax` under `-O3 -march=native` differed too.
- **Cause:** LLVM may return either of two equal operands. Its code for x86 chooses by what it knows of them, which inlining changes, and a vectorised loop meets them in another order.
- **Fix:** such a call is open, like `pow`. A function that the stock compiler's last passes change takes its body from their replay. Each call then [becomes the comparisons](../../crates/pass/src/settle/extremes.rs) that the code generator would make, which have only one result.
  A call with a constant other than zero, or whose operands cannot be -0.0, stays as it is.
- **Weighed:** to keep the file's machine code, which is exact by construction. But one `max` would leave a whole Rust program untuned.
- **What it rests on:** our copy of the code generator's rule for what cannot be a NaN. It knows constants, conversions, rounding, signs, selections and other extremes.
- **Test:** `the_greater_of_two_zeros_is_the_stock_builds` in `tests/e2e/tests/tuning/sameness.rs`, and `rusts_max_and_min_give_the_stock_builds_zero` in `builds.rs`; both seen to fail without the fix.
- **Cost:** a function with such a call, or a module of Rust, is usually tuned after unrolling and vectorising, which serves its loops less well. Times were not measured.
