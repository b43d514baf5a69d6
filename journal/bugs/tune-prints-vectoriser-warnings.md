# `farside tune` printed LLVM's warnings about loops that it could not vectorise

**Status:** mended.

- **Found by:** the differential fuzzer.
- **How it showed:** seed 20 of the differential fuzzer's `shapes` family, with a random plan, printed "loop not vectorized".
- **Cause:** a loop with a pragma had been changed by tuning, and LLVM's default handler prints every warning.
- **Fix:** the pass reports only errors.
- **Test:** `tuning_says_nothing_of_loops_that_it_could_not_vectorise` in `tests/e2e/tests/toolchain/builds.rs`; its commands were seen to warn
  with the tools of 7f4d0a7. The fuzzer no longer lets that warning pass.
- **Cost:** none.
- **Attempts to break it:** a second engineer ran some hundreds of new generated programs, with any warning a failure; found nothing.
