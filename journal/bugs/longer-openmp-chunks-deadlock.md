# Longer OpenMP chunks hung a loop whose iterations wait for each other

**Status:** mended.

- **Found by:** a tester of users' programs; it had been suspected from reading.
- **How it showed:** under `schedule(dynamic, 1)`, a task that waits for the next one's sum never ended once tuned.
- **Cause:** the pass gave one thread several chunks at once, so no idle thread could take the next.
- **Fix:** chunks grow only if their code cannot wait: it has no unknown call, and uses no value that it read by an atomic or volatile access.
- **Test:** `a_chunk_of_a_dynamic_loop_may_wait_for_the_next` in `tests/e2e/tests/tuning/sameness.rs`; the tester's run of the same program hung without the fix.
- **Cost:** other loops keep the program's chunks, and pay round trips for each. Not measured.
- **Attempts to break it:** a tester's notes: waits by `omp flush`, `omp atomic read`, `omp critical` and two functions that are not inlined held, run locally; 42b093a hung
  in all five. A wait by a plain load and a fence still hangs ([longer-chunks-hang-a-wait-by-fence](longer-chunks-hang-a-wait-by-fence.md)).
