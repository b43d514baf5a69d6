# The fleet on one machine

Every figure is from one run, on 16 cores that other work shared, at load averages of 130 to 650. None is a measure of speed.

## Forty jobs on 120 lenders

`bench/fleet/mixed`: 16 threads and 128 MiB local each, and the busiest lender killed while all forty ran. **The full size, 512 MB, was not
run with forty jobs**, for lack of memory, and its joins would not pass.

| `--mb` | Right | Busiest lender, over the mean | Highest peak | Connections | The others |
|---|---|---|---|---|---|
| 192 | 40 | 1.42x | 119 MiB | 36,000 | |
| 256 | 40 | 1.81x | 118 MiB | 51,000 | |
| 256, in a smaller cluster | 38 | 1.50x | 120 MiB | 45,000 | Two pageranks were refused memory, and said so. |
| 384 | 26 | 1.67x | 122 MiB | 73,000 | All 14 joins thrashed, and were stopped after eight minutes. |

No job printed a wrong answer. The last two rows are from before several changes to residency. At 256 MB the lenders served 48 GB before
those and 166 GB after, which has not been explained.

- **A wrong guess:** that 2.25 times the peaks is room enough. The jobs allocate up to 8% more than `--mb`, and started together they all
  peak together. The other runs had 2.7 times.
- **The join thrashes** in its probe, on page faults. It did so at 512 MB too, among only three jobs. The cause is not known.
- **35% of prefetched bytes went unused** at 256 MB, against a mark of 1%. Sixteen threads cut small tables into short chunks, and a stream
  runs on past the end of each.

## The prefetch flood

A job's depth of prefetch cannot be set, so this and the next use threads that read straight through the store, and check every word.
At 40 jobs of 16 threads the shared cores were the bottleneck (35 MB/s of 375), and that run was stopped. So this is
`bench/fleet/flood --jobs 8 --threads 4 --lenders 24`, whose links carry 75 MB/s in all. The machine was busier for the run without credits.

![Throughput and demand latency by depth](../docs/prefetch-flood.svg)

| Depth | 0 | 1 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|---|
| MB/s, credits | 1 | 26 | 43 | 51 | 55 | 50 |
| MB/s, none | 1 | 16 | 42 | 60 | 65 | 66 |
| a demand read's p99 in the queue is under, ms, credits | 4 | 16 | 66 | 33 | 66 | 66 |
| the same, none | 2 | 66 | 131 | 1,049 | 4,194 | 8,389 |
| its median at the job, ms, credits | 1.3 | 1.5 | 2.8 | 4.4 | 5.4 | 6.3 |
| the same, none | 0.9 | 2.0 | 8.1 | 45 | 508 | 6,475 |

Without credits a demand read's wait grows with the depth; with them it stops growing, for a sixth less throughput. Throughput stays just within
10% of its best. **The wait misses its mark**: it is 16 times that with no prefetching, not twice. On these links a single turn of
16 KiB takes 5 ms. A job at depth 64, among others at 4,096, got 70% of a greedy one's share, with credits or without: the lenders' turns do that.

## Hot lenders

`bench/fleet/hot --jobs 8 --threads 4 --bandwidth 50Mbit/s --step 2`, on 120 lenders. Two lenders each get 30% of the reads, and nothing is kept local.

![The busiest lender's share, and throughput](../docs/hot-lender.svg)

| | No skew | The last 8 s of 24 with skew | Busiest lender then | In the last 2 s |
|---|---|---|---|---|
| balancing | 207 MB/s | 73 MB/s | 5.1% | 3.1% |
| none | 199 MB/s | 15 MB/s | 30.8% | 30.4% |

The share falls under 5% after 20 s, so over the last third **both marks are missed**, that for throughput by far. The first extra copies
must come through the very links that are full. A longer run was not made, and neither was one with a real join.

## Admission, joins and drains

These are about right answers, so they are tests, in `crates/e2e/tests/fleet.rs`: forty jobs race for the last memory of a cluster, and three
busy jobs have all their lenders replaced by joins and drains. Neither found a bug.
