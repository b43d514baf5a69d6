# Longer OpenMP chunks still hung a wait by a fence

**Status:** mended.

- **Found by:** a tester of [the fix](longer-openmp-chunks-deadlock.md) for other waits.
- **How it showed:** `while (!done[next]) __sync_synchronize();` never ended.
- **Cause:** a fence did not count as part of a wait.
- **Fix:** it does.
- **Test:** `a_chunk_of_a_dynamic_loop_may_wait_for_the_next` in `tests/e2e/tests/tuning/sameness.rs`; the tester's run hung without the fix.
- **Cost:** none measured.
- **Attempts to break it:** a tester's notes: Seven kinds of wait held (fences, pause, mfence, an asm barrier, omp flush, a fence in a callee). A wait whose barrier is
  `__sync_fetch_and_add` with an unused result still hangs ([longer-chunks-hang-a-wait-by-atomic-add](longer-chunks-hang-a-wait-by-atomic-add.md)).
