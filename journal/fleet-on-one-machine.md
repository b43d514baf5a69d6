# The fleet on one machine

Every figure is from one run, on 4eb0b54 and a machine that ran nothing else: 32 cores, or 8 for the hot lenders. Every answer is checked in every
run. The cores are oversubscribed, so none is a measure of speed. [The storm](cache-budget-and-pacing.md) and
[separate machines](fleet-on-separate-machines.md) have their own entries, and [what had to change](store-credits-and-balancing.md) too.

## Forty jobs on 120 lenders

`bench/fleet/mixed`: 512 MB, 16 threads and 128 MiB local each, and the busiest lender killed while all forty ran.

| Right | Took | Highest peak | Served | Busiest lender, over the mean | Connections | Prefetched, unused |
|---|---|---|---|---|---|---|
| 40 | 33-58 s | 117 MiB | 78 GB | 1.56x | 69,000 | **3.1%** |

**The unused share misses its mark of 1%.** It is 0.1% for the rollups, 2.4% for the pageranks and 13% for the joins. It was 35% in all, at
256 MB: see [short chunks](sections-short-chunks.md). Before those changes the joins did not end at 384 MB.

**A wrong guess:** that 2.25 times the peaks is room enough. The jobs allocate up to 8% more than `--mb`, and started together they all
peak together, so two were refused memory, and said so. The benchmark has 2.7 times.

## The prefetch flood

A job's depth of prefetch cannot be set, so this and the next use threads that read straight through the store. They use all that they
prefetch and have no lines to push out, so the marks on those say nothing here. `bench/fleet/flood`: 40 jobs of 16 threads, on 120 lenders with
links of 10 Mbit/s, 150 MB/s in all. Those are slow so that they are the bottleneck: the cores were 60% busy.

![Throughput and demand latency by depth](../docs/prefetch-flood.svg)

| Depth | 0 | 1 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|---|
| MB/s, credits | 25 | 122 | 133 | 138 | 140 | 141 |
| MB/s, none | 25 | 126 | 139 | 143 | 147 | 149 |
| a demand read's p99 in the queue is under, ms, credits | 2.4 | 2.9 | 2.9 | 2.9 | 2.9 | 3.4 |
| the same, none | 2.4 | 93 | 623 | 3,500 | over 7,000 | over 7,000 |
| its p99 at the job, ms, credits | 4.5 | 4.8 | 4.9 | 5.0 | 5.9 | 125 |
| the same, none | 4.2 | 77 | 564 | 2,600 | 9,800 | over 15,000 |

With credits the wait is at most 1.4 times that without prefetching, for 5% less throughput, and more depth never costs any. A job at depth 64,
among others at 4,096, got 90% of a greedy one's share.

- The 125 ms at the job are not spent in a lender's queue. Probably it is the start, when 640 threads each submit 4,096 requests; that was not shown.
- The mark needs cores to spare. On 8 cores, even with links half as fast, an earlier build collapsed, to waits of 500 ms. A quarter of it on 8 cores gave 1.4 and 1.7 times, and 2.8
  times on a machine whose host was taking its time.
- It also needs demand reads that sometimes wait for each other, as these do, at a sixth of the links' capacity.

## Hot lenders

Both benchmarks ran on e3074e9, on an idle virtual machine of 8 cores, with 120 lenders of 200 Mbit/s. Without skew the cores are the limit, not the
links, and that speed wanders by a fifth. Times are against the better of two runs without skew, one before and one after, and include the time to react.

`bench/fleet/hot` has 40 jobs of 16 threads that read straight through the store, each with a table on all 120 lenders. Two lenders each get 30% of the
reads, first for one key and then for a range larger than a job's buffers. Nothing is kept local. Each lasts 180 s, or 30 s without balancing.

![The busiest lender's share, and throughput](../docs/hot-lender.svg)

| Links | Balancing | No skew, MB/s | Key: busiest lender | took | Range: busiest lender | took |
|---|---|---|---|---|---|---|
| 200 Mbit/s | off | 1,014 | 29.7% | 12.7x | 29.7% | 12.3x |
| 200 Mbit/s | on | 894 | 1.0% | 0.90x | 1.0% | 0.92x |
| 100 Mbit/s, on 4eb0b54 | on | 760 | 1.0% | 1.09x | 1.0% | 1.00x |
| 50 Mbit/s, on an earlier build | on | 423 | 1.0% | **1.21x** | 1.0% | **1.15x** |

Both marks are met; that the times are under 1 is the wandering. The mark on time depends on the run's length. The first copy of 80 MiB must come through the
two links that are full, so the jobs all but stand still for 5 s at 200 Mbit/s, and for 15-20 s at 50. A job of under a minute would miss it.

`bench/fleet/skewed` has one real program: a tuned join of four threads in 64 MiB, against 60 partitions of 32 MiB, each on a pair of lenders. 30% of its
400 million probes are for one key, or all over one partition.

![The busiest lender's share under a real join](../docs/skewed-join.svg)

| Balancing | No skew, million probes a second, before and after | Key: busiest lender | took | Range: busiest lender | took |
|---|---|---|---|---|---|
| off | 3.37, 3.69 | 31.1% | 3.36x | 31.1% | 3.13x |
| on | 3.28, 3.95 | 2.6% | **1.22x** | 2.6% | **1.21x** |

**The share is met, and the time is missed.** Against the run before, it would be 1.01x, and against the mean of the two 1.11x. About 8 s of the 120 go
on reacting, and the rest cannot be told from the wandering. It led to [three changes](store-credits-and-balancing.md).

## Admission, joins and drains

These are about right answers, so they are tests, in `crates/e2e/tests/fleet.rs`: forty jobs race for the last memory of a cluster, and three
busy jobs have all their lenders replaced by joins and drains. Neither found a bug.
