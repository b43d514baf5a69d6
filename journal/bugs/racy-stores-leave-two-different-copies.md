# Threads that raced with plain stores left a slab's two copies different for good

**Status:** mended.

- **Found by:** a tester who followed leads from reading the code.
- **How it showed:** in a tuned program with a harmless race, such as `if (!parent[v]) parent[v] = u`, one thread later read different
  values from memory that nobody wrote. No fault was needed, and the status was 0.
- **Cause:** the store orders only one channel's writes, and each thread drains on its own. Only scatters of atomic stores took turns.
  The rule: no two lanes have writes to one byte in flight together.
- **Fix:** `Pager::drain`, through which every kind of buffer writes, keeps [a queue in each line](../../crates/cache/src/lines/turns.rs).
  A drain waits for earlier ones of other lanes whose span of offsets meets its own. The special case for atomic stores is gone.
- **Tests:** `crates/cache/tests/racing_drains.rs`, with ranges, fields and scatters at random; both were seen to fail without the fix.
- **Cost:** threads that scatter to the same lines take turns although their cells differ. Streams and write-combining buffers wait only
  where their ranges meet. With four threads and 64 MiB, in the median of four runs on a busy machine, the racing search went from 1.1 s to 1.6 s,
  and a bare scatter from 1.0 s to 1.4 s. `join`, `rollup`, `pagerank` and `graph_rank` at 1 GiB with three threads did not change beyond the
  noise of two runs each, which was a third or more. Many threads were not measured, and will wait more. A line's record grew by 24 bytes.
  Scatters that share no byte [no longer wait](../waits-and-calls-that-served-nothing.md).
- **Attempts to break it:** a tester's notes: 4 to 16 threads raced with scatters and streams, beside a timer's handler, forks, syncs, SIGSTOP, exit, connection resets,
  and killed, paused and stopped lenders. The copies always agreed and nothing hung; with all lenders away, SIGTERM and the timeout still ended the job.
