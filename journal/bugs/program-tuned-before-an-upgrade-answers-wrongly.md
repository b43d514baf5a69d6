# A program that was tuned before an upgrade answered wrongly

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** a program that 7f4d0a7 had tuned printed other sums under the new `farside run`, with status 0.
- **Cause:** the far range had moved, and tuned code has it compiled in. The rule: two parts that are built apart check each other's version.
- **Fix:** the call that enters a nest has [a version in its name](../../crates/abi/src/lib.rs). The old name ends the job with status 78 and says to tune again.
  A new program does not load on an old runtime, and a new library runs its original loops there.
- **Test:** `a_program_that_an_earlier_release_tuned_is_refused` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix. A unit test ties the range and the layouts' sizes to that name.
- **Cost:** every tuned program must be tuned again. The refusal comes at the first tuned loop, not at the start.
- **Attempts to break it:** a tester's notes: programs tuned by 7f4d0a7 and by 42b093a ended with status 78 and the message, and their untuned builds ran rightly, far. It
  held.
