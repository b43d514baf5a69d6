# The fleet on one machine

Every figure is from one run. Each part ends with its latest run. Unless it says otherwise the others were on 144767f, and on 32 cores that ran nothing else. Every answer is checked in every
run. The cores are oversubscribed, so none is a measure of speed. [The storm](cache-budget-and-pacing.md) and
[separate machines](fleet-on-separate-machines.md) have their own entries, and [what had to change](store-credits-and-balancing.md) too.

## Forty jobs on 120 lenders

`bench/fleet/mixed`: 512 MB, 16 threads and 128 MiB local each, and the busiest lender killed while all forty ran.

| Right | Took | Highest peak | Served | Busiest lender, over the mean | Connections | Prefetched, unused |
|---|---|---|---|---|---|---|
| 40 | 25-50 s | 118 MiB | 79 GB | 1.43x | 66,000 | 0.96% |

The unused share only just meets its mark of 1%, and **only in the sum**: it is 0.05% for the rollups, 1.04% for the pageranks and 3.6% for the joins.
On an earlier build and a busy machine it was 0.84%, with the joins at 2.5%. It was 3.1% on 4eb0b54, and 35% at first, at 256 MB: see
[short chunks](sections-short-chunks.md), which also says what the share leaves out.

**A wrong guess:** that 2.25 times the peaks is room enough. The jobs allocate up to 8% more than `--mb`, and started together they all
peak together, so two were refused memory, and said so. The benchmark has 2.7 times.

### With the governor

The [governor](governor.md) at first made this load four times as heavy. These are nine jobs on 30 lenders and 8 cores, which are as crowded as the full load:

| | Took | Served | Unused: join | rollup | pagerank |
|---|---|---|---|---|---|
| `--without governor` | 12-19 s | 18 GB | 4.7% | 0.05% | 1.0% |
| with it | 23-81 s | 68 GB | 15% | 12% | 8.2% |
| a nest that waits in bulk, for over 24 cycles a byte, blames no section (two runs) | 18-60 s in one | 51-62 GB | 14-19% | 9-10% | 6-7% |
| a thrifty nest does not report for a while after any wait of 8 ms | 13-39 s | 30 GB | 8.7% | 0.05% | 1.1% |

A trial lasts 4 ms, and a wait here 10 to 100. As we read the recordings, only threads that happen not to wait report during a trial, so rivals win by chance; streams then become mapped lines, and crowd everybody further.
The first cure judged by the last eight reports, which are as noisy. The second judges by two seconds. The joins still went wrong when a batch had several shorter waits,
so it now looks at all the waits of a report. Only that last form was run at full size, just before 0f85707:

| Right | Took | Highest peak | Served | Busiest lender | Connections | Unused, in all | The worst rollup | pagerank | join |
|---|---|---|---|---|---|---|---|---|---|
| 40 | 17-41 s | 116 MiB | 81 GB | 1.63x | 38,000 | 0.97% | 0.04% | 1.46% | **5.07%** |

**The joins miss the new mark of 2% for each job,** with 3.6% together. Each drops 10-20 MiB of the 450 that it prefetches. About half seems to be what its probe's streams hold when another thread steals
the rest of their range, and the rest lines of 2 MiB. Streams also used to run past the ends of the staged bins; they now take one small chunk beyond the usual length for no surprise.

## The prefetch flood

A compiled job's depth of prefetch cannot be set, so `bench/fleet/flood` has programs of its own: 40 jobs of 16 threads, on 120 lenders whose links are
slow, so that they are the bottleneck. Waits are the tops of buckets, four to a doubling.

### Straight through the store

Here nothing but credits limits a thread. It reads 2 KiB at a time, over links of 10 Mbit/s, 150 MB/s in all.

![Throughput and demand latency by depth](figures/prefetch-flood-records.svg)

| Depth | 0 | 1 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|---|
| MB/s, credits | 25 | 118 | 128 | 132 | 138 | 141 |
| MB/s, none | 25 | 126 | 137 | 141 | 147 | 148 |
| a demand read's p99 in the queue is under, ms, credits | 2.9 | 2.9 | 2.9 | 3.4 | 3.4 | 3.4 |
| the same, none | 2.1 | 93 | 623 | 4,200 | over 7,000 | over 7,000 |
| its p99 at the job, ms, credits | 4.7 | 4.9 | 5.0 | 5.6 | 6.5 | 131 |
| the same, none | 4.2 | 75 | 541 | 2,900 | 10,700 | over 15,000 |

With credits the wait is at most 1.2 times that without prefetching, for 5-7% less throughput, and more depth never costs any. A job at depth 64,
among others at 4,096, got 98% of a greedy one's share.

- The 131 ms at the job are not spent in a lender's queue. Probably it is the start, when 640 threads each submit 4,096 requests; that was not shown.
- The mark needs cores to spare. On 8 cores, even with links half as fast, an earlier build collapsed, to waits of 500 ms. A quarter of it on 8 cores gave 1.4 and 1.7 times, and 2.8
  times on a machine whose host was taking its time.
- It also needs demand reads that sometimes wait for each other, as these do, at a sixth of the links' capacity.

### Through the cache

Those threads use all that they prefetch, and have no lines to push out. These sweep a table of twice their budget in lines of 2 MiB, and each keeps
a line of its own in use. They touch no line that they do not hold, so any fault means that one was pushed out. The links carry 100 Mbit/s, 1,500 MB/s in all.

![The same, through the cache](figures/prefetch-flood-lines.svg)

| Depth, with credits | 0 | 1 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|---|
| MB/s | 1,187 | 1,141 | 1,286 | 1,249 | 1,270 | 1,297 |
| a demand read's p99 in the queue is under, ms | 46 | 33 | 39 | 46 | 46 | 46 |
| prefetched, GB | 0 | 13.7 | 10.6 | 8.3 | 8.9 | 8.7 |
| of that, unused | | 0.00% | 0.00% | 0.00% | 0.00% | 0.00% |
| lines in use that were pushed out | 0 | 0 | 0 | 0 | 0 | 0 |

All the marks are met, and a job at depth 1 got 90% of a greedy one's share. The cache lets a third of its budget be on its way, about 40 lines, so depths
over 8 differ only in what they ask for. The wait without prefetching is long here, since every line is then a demand read.

**Without credits the jobs did not get as far as the sweep.** In the one attempt, several ended with `Unreachable` while all were writing their tables, although
no lender had failed. The benchmark then ran this load only with credits, which was wrong. [The cause is mended](store-slow-is-not-dead.md), and that run is back.

### The first form of that load missed

It had links of 200 Mbit/s, demand reads of one page, and 6 s at each depth for 12. It is `quick-lines`, which runs by default again, with and without credits. With credits:

| MB/s at depth | 0 | 1 | 8 | 64 | 512 | 4,096 | The modest job's share | |
|---|---|---|---|---|---|---|---|---|
| beside builds at idle priority | 1,863 | 1,141 | 1,814 | 1,766 | 1,826 | 1,706 | **11%** | **throughput missed** |
| the same, with [the scheduler mended](store-credits-and-balancing.md) | 1,842 | 1,483 | 1,797 | 2,127 | 1,904 | 1,756 | 100% | **throughput missed** |
| 144767f, idle machine | 2,320 | 2,088 | 2,283 | 2,448 | 2,453 | 2,476 | 78% | all met |

No change between the last two rows was aimed at this, but the code differs as well as the machine's load: lines are now shuffled over their stripe. In the first run the demand wait without credits reached 220 ms, against 28 with no prefetching.

**Depth 1 is slower than depth 0** in every run with credits, by 4-13% on idle machines. The mark holds because a greater depth is the best. The guess was that the short turns of prefetches
cost too much processor time, and the second form was made to have long ones. The dip stayed, so the cause is not known.

### All three loads, restored

One run on 82d5992, of 6 jobs on 18 lenders, while other work kept the 32 cores three to five times oversubscribed. It took 9 minutes, and 29 of processor time, so the full size needs about
22 idle cores on average. No job failed, with credits or without. **The times say little, and the full size has not been run since.**

| With credits | MB/s at depth 0, 1, 8, 64, 512 and 4,096 | Throughput | Demand wait | The other marks |
|---|---|---|---|---|
| `quick-lines` | 381, 340, 369, 388, 283, 216 | **missed** | **missed**: 46 ms against 19 | met |
| `lines` | 144, 164, 195, 166, 163, 186 | **missed** | met | met |
| `records` | 4, 19, 21, 21, 22, 22 | met | met | met |

### All three loads, at full size

On 32 quiet cores, one run each: `quick-lines` and `lines` on 575330c, and `records` just before 1ffc479. **Every mark is met in every load.** No prefetched line went unused, and none in use was pushed out.

| With credits | MB/s at depth 0, 1, 8, 64, 512 and 4,096 | A demand read's p99 in the queue is under, ms | The modest job's share |
|---|---|---|---|
| `quick-lines` | 2,299, 2,135, 2,251, 2,422, 2,238, 2,510 | 23, 10, 14, 14, 19, 16 | 88% |
| `lines` | 1,148, 1,130, 1,174, 1,203, 1,239, 1,253 | 46, 23, 33, 39, 33, 39 | 119% |
| `records` | 25, 121, 133, 139, 144, 146 | 2.4, 2.9, 2.9, 3.4, 2.9, 4.1 | 90% |

![The load quick-lines](figures/prefetch-flood-quick-lines.svg)

`quick-lines` was lucky in its order: the mark looks only beyond the best depth, and depth 512 is 11% below the best, which came last. That load keeps the cores nearly full, and without credits it
is no worse (2,410-2,518 MB/s). Depth 1 is still 2-7% slower than no prefetching. The other two loads were not run without credits again, so their plots above are the earlier ones.

## Hot lenders

Both benchmarks ran on e3074e9, on an idle virtual machine of 8 cores, with 120 lenders of 200 Mbit/s. Without skew the cores are the limit, not the
links, and that speed wanders by a fifth. Times are against the better of two runs without skew, one before and one after, and include the time to react.

`bench/fleet/hot` has 40 jobs of 16 threads that read straight through the store, each with a table on all 120 lenders. Two lenders each get 30% of the
reads, first for one key and then for a range larger than a job's buffers. Nothing is kept local. Each lasts 180 s, or 30 s without balancing.

![The busiest lender's share, and throughput](figures/hot-lender.svg)

| Links | Balancing | No skew, MB/s | Key: busiest lender | took | Range: busiest lender | took |
|---|---|---|---|---|---|---|
| 200 Mbit/s | off | 1,014 | 29.7% | 12.7x | 29.7% | 12.3x |
| 200 Mbit/s | on | 894 | 1.0% | 0.90x | 1.0% | 0.92x |
| 100 Mbit/s, on 4eb0b54 | on | 760 | 1.0% | 1.09x | 1.0% | 1.00x |
| 50 Mbit/s, on an earlier build | on | 423 | 1.0% | **1.21x** | 1.0% | **1.15x** |

Both marks were met in that run, but see the last paragraph; that the times are under 1 is the wandering. The mark on time depends on the run's length. The first copy of 80 MiB must come through the
two links that are full, so the jobs all but stand still for 5 s at 200 Mbit/s, and for 15-20 s at 50. A job of under a minute would miss it.

`bench/fleet/skewed` has one real program: a tuned join of four threads in 64 MiB, against 60 partitions of 32 MiB, each on a pair of lenders. 30% of its
400 million probes are for one key, or all over one partition.

![The busiest lender's share under a real join](figures/skewed-join.svg)

| Balancing | No skew, million probes a second, before and after | Key: busiest lender | took | Range: busiest lender | took |
|---|---|---|---|---|---|
| off | 3.37, 3.69 | 31.1% | 3.36x | 31.1% | 3.13x |
| on | 3.28, 3.95 | 2.6% | **1.22x** | 2.6% | **1.21x** |

**The share is met, and the time is missed.** Against the run before, it would be 1.01x, and against the mean of the two 1.11x. About 8 s of the 120 go
on reacting, and the rest cannot be told from the wandering. It led to [three changes](store-credits-and-balancing.md).

**On 144767f both missed the mark on time.** They ran once more, side by side, each on 16 cores of a Xeon. The shares were 1.0% (`hot`) and 2.7-2.9% (`skewed`).
`hot` took **1.14x** for the key and **1.24x** for the range; `skewed` **1.14x** and **1.20x**. Again the speed without skew fell during the runs, from 1,413 to 1,044 MB/s and
from 3.18 to 2.82 million probes a second, and against the later figure all four would pass. A load that is bound by links even without skew would settle it.

### Is the benchmark as strict as it was?

**No.** Someone who had made neither change read these two: 6fabaa5 took `bench/fleet/hot`'s links from 100 to 200 Mbit/s, and 0d7ed2e its skewed runs from 120 to 180 s. The marks stayed, and neither commit gives a reason.

- What skew costs is nearly all the time to react, and the mark of 1.1x allows an eleventh of the run for it: 10.9 s before, and 16.4 s after.
- That time goes on copying through the hot links, so it halves at twice their speed. Together, a system that reacts three times as slowly passes.
- The speed without skew is set by the cores (803 MB/s at 100 Mbit/s, 795 at 200), so the hot lenders are also only half as overloaded: 19.5x without balancing, against 9.7x.
- The busiest lender's share is taken over the whole run, so a longer run dilutes that too.
- It may have changed the outcome. The table's 1.09x at 100 Mbit/s is a loss of 15 s in 180 s. In 120 s the same loss is **1.14x, a miss**.

Cutting the run without balancing to 30 s does no harm, as no mark applies to it. The old settings are now the case `slow-links`, and the new ones `fast-links`. Both run by default, and both must meet the marks.

### Runs of a minute, on a steady baseline

The case `one-minute` has the slow links, and must fill them to 90% without skew. On 32 cores it does, just: 1,350 MB/s of 1,500, both before and after. So at last the loss can be read off. The mark allows 5.5 s.

![The busiest lender's share, and throughput, in a run of a minute](figures/hot-lender-one-minute.svg)

| Design | No skew, MB/s | Busiest lender | Key | Range | Mean MB/s with skew |
|---|---|---|---|---|---|
| As before, on 8 cores that could not fill the links | 842, 750 | 1.0% | 1.88x | 1.40x | |
| **The four changes below** | 1,350, 1,350 | 0.9% | **1.13x** | **1.13x** | 1,195 |
| Also avoid the few lenders that say they are slow, and ask every 100 ms. Not kept | 1,264, 1,285 | 1.0% | 1.08x | 1.07x | about 1,195 |

**The mark on time is missed:** the skew costs 7 s, which would be 1.06x in two minutes. The last row only seems to meet it. Its baseline was lower, and failed the test of full links; its speed under skew was the same.

The bytes allow little better than the mark. The 80 MiB of hot slabs need 3.4 s to leave two full links, and the 14 further copies of each take 0.9 s of all the links together.

- **The oldest pull goes first.** Forty pulls that share a link equally all end late. In turn, the first jobs are free early and take up the idle links. This acts where a lender's own scheduler decides,
  on its processor or a link that `--bandwidth` imitates; on a full real link TCP shares equally.
- **A read does not wait for a copy that has been dropped.** Its connection is closed, and it goes to a new copy.
- **A slab that suddenly takes most of a job's reads** makes the job ask its lenders at once, and may leave a hot spot before it was read for its whole size.
- **The hot copies are dropped as soon as two others exist,** and not after a third.

They were not measured apart at full size. A scale model (16 jobs, links of 40 Mbit/s) lost 11 s with the first two and 10 s with all four; its copies take 2.5 times as long, and their chain hides the rest.

The earlier cases ran on 8 cores, where the cores are the limit and the speed wanders by a fifth, so they say less:

| Case | No skew, MB/s | Busiest lender | Key | Range |
|---|---|---|---|---|
| `slow-links` | 672, 734 | 1.0% | 1.02x | 0.89x |
| `fast-links` | 743, 688 | 1.1% | 1.01x | **1.12x** |

The range of `fast-links` **missed the mark**: it lost 11 s in its first 25, and then ran at 96% of the better baseline, which the other fell short of by 7%. Only the runs with balancing
were repeated, and `bench/fleet/skewed` was not run again.

## Admission, joins and drains

These are about right answers, so they are tests, in `tests/e2e/tests/cluster/fleet.rs`: forty jobs race for the last memory of a cluster, and three
busy jobs have all their lenders replaced by joins and drains. Neither found a bug.
