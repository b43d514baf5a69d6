# A file whose pragma switches `-ffast-math` off computed other numbers once tuned

**Status:** mended.

- **Found by:** a test from outside, of [the fix for loose files](tuned-simd-sum-differs-from-stock.md).
- **How it showed:** with `-mfma -ffp-contract=fast` and `#pragma STDC FP_CONTRACT OFF`, a sum was -3.16e-05 in the stock build and 0 once tuned. So it was with `-ffast-math` and `#pragma float_control(precise, on)`.
- **Cause:** those flags also set an option of clang's code generator, which then fuses whatever a pragma says. The bitcode showed no licence, so the file was compiled again, without that option.
- **Fix:** `farside-cc` [records](../../crates/driver/src/link/passes.rs) whether its flags amount to that option. Such a file keeps its machine code if it has a floating-point sum.
- **Not covered:** objects of an earlier release, which have no such record; and flags that come from a configuration file of clang's.
- **Test:** `results_are_the_stock_builds_if_the_compiler_fuses_in_spite_of_a_pragma` in `tests/e2e/tests/toolchain/relinking.rs`. Without the fix, its program differed under both flags. It needs a processor with FMA to show that.
- **Cost:** such a file is not tuned.
