# Under two settings of a profile, the last bit of Rust's `powf` still differed

**Status:** mended.

- **Found by:** a test from outside, of [the replay of rustc's ThinLTO](rusts-powers-round-otherwise.md).
- **How it showed:** a digest of 300,000 results of `powf(-1.)` differed from the stock build's, tuned or not. Once the profile had `lto = true`, and the exponent was passed to a large function of another crate. Once a dependency had
  `opt-level = 0` in a release build. Level 3 in a debug build was reported too, but agreed when it was run again.
- **Cause:** the replay was always ThinLTO, which does not import large functions, while rustc's fat LTO inlines any that has one caller. And it took one level for all crates, from the final link's line.
  By reading, it also inlined under `codegen-units = 1` and `lto = "off"`, where rustc has finished inlining.
- **Fix:** `cargo farside` [records each crate's settings](../../crates/driver/src/link/crates/settings.rs), and they choose its passes. For fat LTO all crates and the standard library are merged, as rustc does. If that folds anything,
  the merged module is what is linked, so nothing has to be carried back to the units.
- **Weighed:** to link rustc's own machine code, which is exact by construction. But tuning starts from bitcode, and could not take single functions from that code: LTO changes their signatures and their variables.
- **What it rests on:** our LLVM 22 inlines as rustc's does. A crate that is compiled by a bare `rustc` has no record, and is taken to have the link's level.
- **Test:** `rusts_powers_are_folded_only_where…` and `rusts_powers_are_folded_as_in_the_stock_build_where_rustc_inlines_less` in `tests/e2e/tests/toolchain/builds.rs`; both seen to fail without the fix.
- **Attempts to break it:** a tester found that the merged module lost a function which only assembly named. The link then took that crate's old unit too, and failed, or had two copies of a static.
  Such symbols now stay, and the old units leave their archives. The same tests cover it.
- **Cost:** with `lto = true`, a program that has such a call gets fat LTO's passes twice, or three times if they fold one. It is then tuned after unrolling, which serves its loops less well.
