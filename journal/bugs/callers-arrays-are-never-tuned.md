# A tuned library gained nothing on its caller's arrays

**Status:** mended.

- **How it showed:** no loop of a tuned extension was rewritten if numpy had allocated its arrays. It was slow, and right.
- **Cause:** a site was an instrumented call, and such an allocation has none on its stack.
- **Fix:** [they share one site](../cliffs.md#memory-from-an-untuned-caller).
- **Test:** `a_loop_over_memory_that_the_untuned_caller_has_allocated_is_rewritten` in `tests/e2e/tests/toolchain/libraries.rs`. It is the old reproducer, which always failed, and now also runs on far memory.
- **Cost:** all such arrays are one site, so the plan cannot give them different stripes.
