# What the fixes cost the core jobs

**`pagerank` takes 9% longer at the median, and writes 9% more. `join` and `rollup` take no longer. All three differences in time are within the spread of the runs.**

This compares 7f4d0a7, before the round's fixes, with 0cad88d. Medians of three runs, with the best and the worst:

| Job | All-local | Far, 7f4d0a7 | Far, 0cad88d | Change of the median | Slowdown |
|---|---|---|---|---|---|
| `join` | 10.3-13.6 s | 22.0 s (19.1-26.6) | 21.1 s (20.2-21.5) | -4% | 1.77x → 1.97x |
| `rollup` | 6.8-9.4 s | 13.2 s (10.8-14.4) | 11.5 s (11.5-12.9) | -13% | 1.58x → 1.54x |
| `pagerank` | 9.4-13.1 s | 22.0 s (20.7-24.4) | 23.9 s (23.2-24.1) | +9% | 2.04x → 2.14x |

The slowdown is the median of each far run over the all-local run before it. Those vary too, so believe the seconds. Neither commit meets 1.5x.
All 18 far runs printed what the all-local runs printed, stayed within the budget, and fetched under 1% of their bytes by faults.

`pagerank` wrote 69 GB in each run, against 63. Earlier series had `join` slower: by 27% on bed3315, 10% on 2b62b83 and 15% on ac1394b, with the others within 4%.
`join` was [unsteady at 16 threads before](scale-sixteen-threads.md#once-more-on-52bc084). We have not looked for the cause of either.

## What was measured

- **The jobs:** 16 GiB, 16 threads, 8% local (1,311 MiB), seed 1, timed from start to exit. Each commit built and tuned them once, on a tenth of the size and another seed.
- **The cluster:** a fresh playground for each run, of 16 lenders with 20 µs of latency, over loopback. The job had 16 cores, and the lenders the other 16.
- **The order:** the commits in turn, the old one first, with no run to warm up.
- **All-local:** the stock compiler's build, in huge pages. It ran before each far run. The table has the range of all six.
- **The machine:** an otherwise idle virtual machine of 32 AMD EPYC cores, on a shared host.

This gives the figures for one commit:

    bench/slowdown --mb 16384 --threads 16 --lenders 16 --runs 3 --seed 1

## From 1a2f8d8f to e7b1a234

`bench/slowdown join rollup pagerank --mb 2048 --local 0.08 --threads 4 --lenders 4 --seed 1 --kill-lender`, with the commits in turn, on 32 AMD EPYC cores. These are the far runs' seconds, in order.
The host withheld processors during the first two rounds of 1a2f8d8f, whose first was stopped at 130 s, and during the first of e7b1a234. **`join` may have become 30% slower;** one clean run of the old code cannot tell.

| Job | 1a2f8d8f | e7b1a234 |
|---|---|---|
| `join` | stopped, 18.2, 4.8 | 10.7, 6.3, 6.2 |
| `rollup` | stopped, 13.2, 3.2 | 6.3, 4.0, 3.5 |
| `pagerank` | stopped, 7.1, 6.0 | 9.3, 6.4, 5.6 |

## From 1a2f8d8f to 5c93e5f0

Each job's ranges overlap. These are `bench/slowdown join rollup pagerank --mb 4096 --local 0.08 --threads 8 --lenders 8 --seed 1 --kill-lender`, with the commits in turn, three times each, on an idle machine of 32 AMD EPYC cores.
All 18 far runs were right, and within the budget.

| Job | Far, 1a2f8d8f | Far, 5c93e5f0 |
|---|---|---|
| `join` | 8.2 s (7.5-8.8) | 7.6 s (6.7-8.5) |
| `rollup` | 4.2 s (4.0-4.2) | 4.4 s (4.1-4.7) |
| `pagerank` | 7.2 s (6.7-7.3) | 6.6 s (6.5-7.5) |

## From 1a2f8d8f to bbda626a

**Each job's ranges overlap, and `join` is not 30% slower.** `bench/slowdown JOB --mb 2048 --threads 4 --lenders 4 --seed 1`, with 8% local for the core jobs and 20% for the engines.
The commits ran in turn, four jobs at a time with 8 cores each, on 32 AMD EPYC cores. These are the far runs' seconds, in order; the host was disturbed during the first of 1a2f8d8f.

| Job | 1a2f8d8f | bbda626a |
|---|---|---|
| `join` | 6.2, 5.4, 5.6 | 5.7, 5.2, 5.7 |
| `rollup` | 4.6, 3.6, 3.3 | 3.5, 3.4, 3.3 |
| `pagerank` | 5.7, 5.5, 5.0 | 5.4, 5.2, 5.3 |
| `tpch_duckdb` | 11.0, 9.3, 9.1 | 8.6, 9.1, 10.2 |
| `tpch_polars` | 9.7, 6.6, 6.3 | 6.5, 6.6, 5.9 |
