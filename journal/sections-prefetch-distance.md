# Prefetches by the loop's length, shorter contexts, and stragglers that stay apart

**Problem.** At 16 GiB and 16 threads, `join` took 2.00 and `pagerank` 1.89 times their all-local times. The mark is 1.5.
[An earlier page](sections-batch-length.md) found `join`'s probe bound by about 1,300 bytes of memory traffic for each row.

**The mark is still missed.** On Zen 3 with 16 threads, `join`'s probe gains 6% and `pagerank` nothing. On Zen 5 with 2 threads, `pagerank`'s rank loop gains a third.

## With 16 threads

`bench/phases join,pagerank - --mb 16384 --threads 16`, on a quiet virtual machine of 32 Zen 3 processors. Three alternating runs, in seconds. Every answer was right.
The later build has [the mended pins](bugs/gather-pins-what-it-cannot-keep.md) and the changes below up to 55032230. So it still merged its forecasts' stragglers.

| | b46fc19f | With the changes | All-local, another day | Roofline |
|---|---|---|---|---|
| `join` | 17.2, 16.2, 16.0 | 16.3, 15.6, 15.0 | 8.4 | |
| Its probe | 13.0, 12.3, 12.3 | **12.1, 11.6, 11.2** | About 7 | 5.7, from 7 |
| The probe's time in user space | 147, 142, 139 | 131, 130, 123 | 109 | |
| Its gathers' waits | 11, 8, 13 | 22, 11, 14 | | |
| `pagerank` | 20.0, 18.9, 18.6 | 18.7, **20.1**, 18.4 | 8.8 | |
| Its build, which nothing here changes | 7.5, 7.1, 6.8 | 7.1, 7.0, 7.0 | 1.6 | [4.1](sections-held-blocks.md#the-roofline) |
| Its rank loop | 11.1, 10.3, 10.3 | 10.3, **11.6**, 10.1 | 6.3 | 7.0: the loop, and 47 GB by bare sockets |

The probe's roofline is a count of bytes. Shorter contexts save 80 of the 1,300, and not merging saves 160.
Part of the saving returns as waiting, because a batch's nine rounds must fit into the time that the loop spends on the batch before.

## Each change by itself

2 GiB, 2 threads, 8% local and 4 lenders, on a crowded Zen 5 that has no hardware counters. Its speed varied by 30% between runs.
So `join`'s figures are `perf` samples as multiples of those of `deal`, the sort of wants, which did not change. The whole job has 16 to 18 such units.

| Change | Figure | Before | After |
|---|---|---|---|
| A strip prefetches 4,096 instructions ahead, not 48 iterations, and into the first cache | `pagerank`'s rank loop, s. All-local it took 3.65 | 4.69, 4.62 | **3.26, 3.02** |
| A context saves a vector's test, not the vector | The bytes of a context of `join` | 80 | 64 |
| A loop without strips prefetches for itself, and its slice rests | The runtime's other samples | 2.4, 2.5, 2.7 | 2.3, 2.0 |
| Those two, which were only run together | The slices' samples | 3.4, 3.4, 3.6 | 3.2, 3.1 |
| Stragglers have a cursor of their own | Sealing and merging | 0.59, 0.51 | 0.26, 0.26 |
| A forecast's next batch is entered by those cursors too | The same | 0.26 | **0.05** |
| Those two | The loops' samples, which now include the second cursor | 4.5, 3.9 | 4.1, 5.0, 4.7 |

**The distance.** In the rank loop 60% of the samples fell on the load that had been prefetched 48 edges earlier. The same loop by itself, all-local on Zen 5 with 4 threads and 6 GiB, takes for each edge:

| Edges ahead | None | 48 | 128 | 256 |
|---|---|---|---|---|
| Into the second cache | 6.3-7.2 ns | 3.7-3.9 | 2.7-2.8 | 2.4-2.5 |
| Into the first | | 3.5-3.7 | 2.4-2.5 | **2.1** |

A view's last iterations run without a strip, so the distance is at most a sixty-fourth of a view. In place it stays 48, since reading ahead stops at each page's end.
**The wrong guess** was that this would carry over to 16 threads on Zen 3. We now think that the memory's bandwidth is the limit there, and that streaming through sockets takes the cache from the hot shares. That was not measured.

**Stragglers** are the 2-3% of a trace that later rounds add. Merging them moved every entry. They are now merged only if the loop departs from its slice, or if they are over an eighth.
The second cursor takes a word of the trace's head that was always null. A program that was tuned earlier misses at its first straggler, and so has them merged as before.

**Loops without strips.** `join` adds up its sums from a local vector, so no access of that loop has a stride to check. Atomics by themselves do not rule strips out, although a commit's message says so.

## What failed

| Tried | Result |
|---|---|
| Prefetching a trace's entries, and its records 32 ahead, not 16 (commit 9610e69d) | The slices took 8,510 and 8,669 samples against 7,479 and 7,528, and the loops no fewer. Taken back |
| Prefetching for writing, before an atomic add | In a model with 5 threads and `join`'s skew: 18.7 ns against 18.0 in bursts of 128, and 15.6 against 15.0 at a steady 32 ahead. Not built |
| The long distance for random stores too | See `push_rank` below. Such strips keep 48 |

## Programs that were not tuned to

1 GiB, and otherwise as above. Alternating runs against 168598a5, all right. The later builds have other changes too.

| Seconds | 168598a5 | After |
|---|---|---|
| `map_join`'s probe | 2.40, 2.81, 2.18 | 2.75, 2.97, 1.89 |
| `push_rank`'s rank loop, with the long distance | 2.44, 2.50, 2.30, 2.33 | **2.45, 2.87, 2.52, 2.55** |
| The same with 48 for stores, which was chosen from the row above | 1.58, 1.99, 1.63 | 1.84, 1.63, 2.02 |

So neither shows a gain, and a small loss is not ruled out. `map_join`'s merging fell from 105-124 samples to 4-8, but that was under 1% of them. Its build takes 2.4-5.0 s with either, against 0.5 all-local.

## Not built

- **Stragglers that ride with the next batch's rounds.** They cause over half of the probe's sends, and its waits. That needs a third buffer, and is the largest step left.
- **Smaller entries** would change the layout that tuned programs have compiled in. Sorting wants in steps would save about 130 bytes a row.
- **`join`'s build** still waits 4.4-6.1 thread-seconds at the starts of its bins, or 0.3 s. A stream would have to learn a pattern of jumps with a period of 16.
- **`pagerank`'s build** moves no byte that its passes do not need. We found no copy to remove short of lending pages to sockets.

## Checks

`guarded_keys.c` has a loop without strips whose keys end at a guard page. It crashed when we took the test for the page's end out of its tuned code. A unit test of the trace merges in the middle of a batch. The second cursor's compiled half is checked by whole jobs' answers.
