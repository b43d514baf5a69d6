# Streams, cursors and tiles: which bytes are mapped

**Problem.** Mapping a line costs two or three remaps, a fingerprint if it is clean, and a trip through the outer caches.
A private buffer costs none of that, but needs a check at each access and cannot be shared between threads. Machines
and method are as in [the entry on gathers](sections-gathers.md).

**Decision.** Buffers are the default for anything sequential, and a section turns itself into a tile, for a while, when
its runs or its stays between releases prove short. The profile cannot decide that: OpenMP's dynamic schedule turned out to
hand each thread a long contiguous range, where we had expected interleaved chunks and had planned shared rings for them.

| Choice | Measured |
|---|---|
| One stream for `in[e]` and `in[e].end[by]` | They had been two, each fetching everything: 8.5 GB against 4.2 GB in pagerank's partitioning. |
| A record that is written whole is one append, not a tile | rollup's generators (EPYC): 1.2 s as tiles, and **1.5 s** as cursors at first. One cursor writes to one pair of lenders for 2 MiB, and with 768 KiB in flight it waited for that pair. With 2 MiB in flight 1.3 s; with 5 MiB, 0.8-0.9 s. All-local: 0.25 s. |
| Stream lines of 128 KiB, not 256 | No gain with 512 KiB of L2: rollup's scans took 0.45-0.50 s against 0.40-0.43 s. |
| Cursor lines of 4 KiB, to fit L3, with 128 KiB stream lines | pagerank's build took 7.0 s against 5.3 s. |
| A cursor table of 4 entries a line, not 16, with 128 KiB stream lines | 6.3 s against 5.3 s. |
| A processor prefetch 64 bytes ahead of each append | In a loop of its own with 1,024 cursors, ns a store with / without / plain memory: Xeon 3.2 / 11.2 / 7.0, EPYC 3.7 / 5.0 / 2.2. |
| A scout that only prefetches a resident array, 64 iterations at a time | Cost pagerank 13-18% of its time for nothing, since a burst of prefetches blocks and the loop then runs alone. It helps atomic updates. So both ways are timed as the loop runs, and loads get an inline prefetch instead. |

**Not understood at the time** ([it is now](sections-partitions.md)). pagerank's partitioning loop costs about the same as the stock one on the Xeon (4.8 against 4.4 CPU
seconds), but 16 ns an edge on the EPYC, where the same instructions alone take 3.7 ns. Two thirds of the samples are on
the table's load and the prefetch. We suspected disabled store bypass, lenders polling on sibling threads, the prefetch
itself, and evenly spaced cursors sharing cache sets in the table. Tests of the first two showed nothing; without the
prefetch, with another hint, and with a hashed table the build took 5.9, 6.3 and 6.7 s, all within the noise, so the table
stays indexed by low bits. This loop is a third of what pagerank loses there. The inline prefetch in its last phase does
pay: 6.0 s with it, 9.2 s with the scout alone.

**Tried later, on the EPYC, and within the noise of about 4%:** stream lines of 512 KiB; rings of 16 lines, refilled eight at a time;
batches of 3 MiB for cursors; system calls of up to 1 MiB.
