# Under two settings of a profile, the last bit of Rust's `powf` still differs

**Status:** open.

- **Found by:** a test from outside, of [the replay of rustc's ThinLTO](rusts-powers-round-otherwise.md).
- **How it showed:** a digest of 300,000 results of `powf(-1.)` differed from the stock build's, tuned or not. Once the profile had `lto = true`, and the exponent was passed to a large function of another crate. Once a dependency had
  `opt-level = 0` in a release build. Level 3 in a debug build was reported too, but agreed when it was run again.
- **Cause:** the replay is always ThinLTO, which does not import large functions, while rustc's fat LTO inlines any that has one caller. And it takes one level for all crates, from the final link's line.
- **Fix:** none has been tried. The first case needs a replay on one merged module, whose results are carried back to the units. The second needs each crate's level to be recorded when it is compiled.
- **Test:** `rust-powf-differs-under-fat-lto` and `rust-powf-differs-with-a-crates-own-opt-level` in `tests/bugs`, which are expected to fail. Their controls, with `lto = "thin"` and with equal levels, agree.
