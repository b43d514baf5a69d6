# An inner loop after a caught exception could not be tuned

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** LLVM's verifier said "Instruction does not dominate all uses".
- **Cause:** the state at an inner loop took in the result of every `invoke` whose block dominates it. The rule: that result
  exists only beyond the normal edge.
- **Fix:** `handover::prepare` takes it only there.
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `an_inner_loop_after_a_caught_exception`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer tried nested `try` blocks with inner loops in the body, in a handler that throws again
  and after them, at `-O0`, `-O1` and `-O3`, with strict rewrites; found nothing.
