# A thousand cursors: why the same instructions took four times as long

**Problem.** `pagerank`'s partitioning loop took 16 ns an edge on the EPYC, 5.3 all-local, and 3.7 when we timed what we took
to be the same instructions alone. [Four explanations had failed](sections-streams-and-cursors.md).

They were not the same instructions. The model kept its window in registers; the real loop reloaded it, and five of OpenMP's
captured variables, at each edge: 70 instructions and over 20 loads. Each append misses twice, in the table and in its line, and
the processor overlaps those misses only over as many iterations as it can hold. In ns a store, with 1,024 cursors:

| Model | EPYC | Xeon |
|---|---|---|
| Plain memory | 2.4-3.4 | 7.1 |
| Table and buffers, window in registers | 3.5 | 3.7 |
| The same with 7 more loads, all hits | 7.2 | 3.9 |
| With about 15 more | 10.1 | 7.4 |
| With 7 more, but logging the store, and dealing the log out in a loop of its own | 5.3 | 5.2 |

**First design: a shorter loop** (d6ccbb0). [Stretches](pass-stretches.md) learnt to rely on a reloaded base, by testing that it
is the same, and to keep windows in registers. That left 50 instructions, as the registers ran out, and 14 ns. A prefetch of the
input gained nothing, and was removed. The rest stays, as it gives stretches to many other loops.

**Second design: a log** (9c759d6 is the last with it). The program's loop, however long, appends address and value to 8 KiB that stay in the first
cache. The runtime deals them out in a loop of a dozen instructions. Both together take 9 ns an edge, and the build phase went
from 5.6-6.0 s before either design, by 4.3-4.9 s, to 3.6-4.3 s (all-local 1.2-1.4 s). Scatters now use the same inline log;
they had called the runtime for each store.

**Third design: keys, and telling the optimiser the truth** (kept). On a newer EPYC the logging loop alone took 3.6 ns an edge for its 47
instructions, where the whole stock loop took 2.4; so it was bound by instructions after all. Two things made it long.

- It reloaded every captured variable, because an append might have changed them. But in a stretch an append goes only to our own buffers.
  An alias scope says so, and LLVM hoists the loads, which it cannot do even in the stock loop.
- Cursors were found by address, in a sparse table of 1 MiB in which 1.5% of them collided, at a call for each store: 5% of the loop's time.
  The program has a better name for each cursor, the index of its counter. The pass finds that, and the table is 16 KiB.

That leaves 33 instructions and no log. The build phase took 3.67 and 3.69 s against 4.94 and 4.84, alternately, on the older EPYC (all-local 1.3-1.5 s).

We expected more from small lines that stay in the second cache and are copied to an outbox. A model, in ns an edge with the copies in and out:

| Lines | Older EPYC: log | keys | keys, no prefetch | Newer: log | keys | keys, no prefetch |
|---|---|---|---|---|---|---|
| 1 KiB | 6.0 | 5.2 | 3.9 | 3.4-4.4 | 2.3-2.5 | 2.2-2.3 |
| 16 KiB | 5.5 | 5.9 | 6.8 | 3.3-4.2 | 2.4-2.7 | 2.9-3.4 |

The model changes lines for nothing; the runtime would take perhaps 100 ns, which is 0.8 ns an edge, and so most of the gain. It was not built.

Lines of 32 KiB would halve the requests, but a thousand of them do not fit a thread's share at 8%.

**The rank loop is at its floor.** A bare sum over the same 64 MB and the same skew takes 5.0 to 5.5 ns an element on the EPYC
with any prefetch from 24 to 128 ahead, and 6.3 to 9.3 without. The job's loop takes 5.3.

**Larger batches gained nothing.** With 4 MiB in a send and 8 MiB in flight, for 1 and 5, `pagerank` built in 3.16, 2.71 and 3.08 s against
2.97, 2.71 and 2.82, on an idle virtual machine of 8 cores. On another, its longest stall rose from under 20 ms to 45.
