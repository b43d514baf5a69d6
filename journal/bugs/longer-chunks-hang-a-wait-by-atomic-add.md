# Longer OpenMP chunks still hung a wait whose barrier is an atomic addition

**Status:** mended.

- **Found by:** a tester of [the fix](longer-chunks-hang-a-wait-by-fence.md) for fences.
- **How it showed:** the loop never ended.
- **Cause:** an atomic whose result is unused did not count as part of a wait.
- **Fix:** whatever may synchronise counts.
- **Test:** `a_chunk_of_a_dynamic_loop_may_wait_for_the_next` in `tests/e2e/tests/tuning/sameness.rs`; the tester's run hung without the fix.
- **Cost:** loops with atomics that are not relaxed keep the program's chunks. Not measured.
- **Attempts to break it:** a tester's notes: None of 14 waits hung (other atomics and orders, locks, fences, assembly, OpenMP's flush, atomic and critical). One with a
  data race, whose only barrier is an atomic store, gave another sum, as it does with the stock compiler's `-flto`.
