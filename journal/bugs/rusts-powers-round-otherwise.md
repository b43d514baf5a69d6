# In Rust, the last bit of `powf` could differ from the stock build's

**Status:** mended, with [two later cases](rusts-powers-differ-under-some-profiles.md).

- **Found by:** reading, after [the fix](users-lto-folds-otherwise.md) for `-flto=thin`.
- **How it showed:** `x.powf(y)` in one crate, with `-1.` from another, became a division. Now and then that has another last bit than the C library's result.
- **Cause:** `cargo farside` has the linker inline between crates, and the stock build inlines only inside each. Tuning also inlines larger functions.
- **Tried first:** to forbid the link to touch such calls. The stock build does divide if the function is in another module of the same crate, so that only moved the difference. It was then [called a limit](../what-counts-as-a-wrong-answer.md),
  on the wrong guess that a fix would have to repeat rustc's division into units. rustc has made that division by the time that it writes bitcode.
- **Weighed:** to compile each crate with such a call to machine code. That is exact by construction, but one `powf` in the generator of its input would leave a whole job untuned, as it would ours.
- **Fix:** before the link, `farside-ld` [replays ThinLTO on each such crate alone](../../crates/driver/src/link/crates/mod.rs), with and without folding, as it does for C's `-flto`. What is folded there stays folded, and every other call
  is pinned to the C library. With `lto` in the profile all crates are replayed together; with `lto = "off"`, each unit alone.
- **Test:** `rusts_powers_are_folded_only_where…` in `tests/e2e/tests/toolchain/builds.rs`; seen to fail without the fix. Its program gave the stock bits, untuned and tuned, under nine settings of the profile.
  So did nine of `rand_distr`'s distributions, with `num-complex`'s powers.
- **Cost:** each link parses all of Rust's bitcode once more, and optimises each unit with such a call two or three times more. A unit in which the replay folds something is tuned after unrolling, which serves its loops less well.
  The clean build with `rand_distr` took 15 s, and so did the stock one (one run each, on a busy machine).
