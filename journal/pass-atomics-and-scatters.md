# Scatters beside atomics

The usual parallel way to build a CSR is `targets[cursor[v].fetch_add(1)] = w`. The counters are small and become resident. The
targets are half of the heap and are stored to at random, so they must scatter, or every edge faults. The first plans for
two programs made them random tiles instead.

- **`graph_rank`: the counter's update acquires.** We had treated every ordering as a barrier that drains. But a store may sink past an
  acquire; only buffered loads go stale there. An acquire is now a barrier only in a nest that buffers loads.
- **`push_rank`: the store itself is a relaxed atomic,** as safe Rust demands. It orders nothing, so it may wait in the log, provided that
  it arrives whole and arrives in the end. Only 4- and 8-byte stores qualify, which drain as single moves. And the nest must not be able
  to wait for an answer: `analysis/waiting.rs` requires that what it reads from other threads only chooses addresses or makes it fail.
  That was not enough, and [another thread now sends what is overdue](effects-of-speculation.md#a-relaxed-store-must-arrive).

With both, neither program fetches as much as a megabyte by faults, at 1 GiB with 8% local.

We had missed a third condition. Two threads may store to one word without a race, and a slab's copies could apply their logs in different
orders. So logs of atomic stores go to a slab one at a time. The figures above were taken before that.

## A hub's edges

`bfs` gathers each frontier vertex's edges in 128-byte lines. A hub has more lines than a window holds, and each of the rest was a round
trip: 166,050 misses at 400 MB. A miss that continues the previous one now fetches four times as much: 8,178 misses, for 3% more bytes.
