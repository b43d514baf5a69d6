# Programs that were not written for us: what stood in the way of six of them

`bench/slowdown` at its default size (4 GiB, 8% local, 4 threads), **one** run each, with the 12 lenders on 8 cores, while the
machine's other cores were busy.

| Program | All-local | Far | Slowdown | By faults | What it needed |
|---|---|---|---|---|---|
| `graph_rank` | 17.1 s | 17.3 s | 1.01x | 0% | [stores that sink past acquires](pass-atomics-and-scatters.md); [finer sites](plan-sites.md) |
| `push_rank` | 17.1 s | 18.4 s | 1.08x | 0% | [relaxed stores that scatter](pass-atomics-and-scatters.md) |
| `record_sort` | 8.6 s | 11.6 s | 1.34x | 0% | nothing new |
| `merge_join` | 9.6 s | 18.3 s | 1.91x | 1% | [a sort judged by its busiest access](profile-bursts.md); a cursor for a merge's output |
| `bfs` | 14.1 s | 35.1 s | 2.48x | 0% | [reading ahead along a hub's edges](pass-atomics-and-scatters.md) |

The two ratios near 1 are flattered by this machine's slow memory: the all-local run misses the cache at every random store, and a
scatter hands that miss to a lender's core.

**A merge's output** is written by two stores that take turns, so each skips half of the records and neither looked like an append. As a
tile it fetched 5.0 GB at 2 GiB, only to overwrite them. Now it is the stores' sum that must match the distance travelled.

**`bfs`** spends its excess in the search, 5 to 6 times all-local. Work comes in chunks of 64 vertices, and a thread cannot know its
next chunk, so each costs a round trip; and at 1 GiB a quarter of all samples were in the rewritten loop itself.

## polars: a miss

This was before slivers. [Later results](generality-thrashers.md) are about 2.5x.

Tuning takes 6 min 8 s on 12 cores. The plan is as one would write it by hand: streams, cursors, and gathers for the probe and for `take`.
At 1 GiB with 400 MiB local the output is right. With 8% local the job did not finish in 170 s, against about 3 s all-local.

The group-by is the reason. It pushes each row's number onto its group's own small vector: random stores to 19% of the peak. They cannot
scatter, because one push in twelve calls a growth function that is marked as never to be inlined. That call drains the buffers, and
copies the old vector through the fallback. So the stores fault. Serving it would take a scout for the copy inside that call, and
buffers that survive the call; neither is built.

Before the group-by, the join phase took 5.1 to 6.5 s at 1 GiB with 8% local (1.5 to 2.5 s all-local) with an earlier runtime, and 75 s
with a later one, which fell back to faults there. With the gather's way of giving up switched off it was still not done in 20 s, so
that is a symptom. We guessed that the scout no longer foresaw the inserts of the table's build, which was wrong. With
[indexed gathers](sections-indexed-gathers.md), and at real-time priority, the phase takes 4.0 s against 1.8 s.
