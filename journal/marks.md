# The marks

[The page of performance](../docs/reference/performance.md) has newer figures: from 2da7a8bb for the core jobs, and from 79026bdb for the engines, the scripts and the twenty programs.
This table has each mark's last figure before those, and the commit that it was measured on. Slowdowns are against all-local, at 8% local. Unless a row says otherwise they are medians of three runs of
`bench/slowdown` on a quiet machine of 32 EPYC cores, with the range.

| What | Mark | Latest | Commit |
|---|---|---|---|
| `join`, `rollup`, `pagerank`: 16 GiB, 16 threads, 16 lenders | 1.5x each; the goal is 1.2x | 2.00 (1.88-2.01), 1.47 (1.45-1.53), 1.89 (1.87-1.96) | e25f57c8 |
| The same on 120 lenders, 100 Gbit/s, one killed | 1.5x each | 2.17 (2.16-2.50), 1.58 (1.45-1.80), 1.98 (1.92-2.35) | ef186fea |
| The same on 16 lenders, 25 Gbit/s, 100 µs | 1.6x, 1.6x, 2.0x | 2.11, 2.09, 2.35 | e301a37 |
| `join`'s probe | 1.35x | 1.5-1.7x, single runs | [The rounds](store-rounds.md) |
| `rollup` generates; `pagerank` builds | 1.3 s; 4 s | 1.7-1.8 s; 7.2-7.4 s, single runs | [Held blocks](sections-held-blocks.md) |
| `join` at 4% local | No cliff | 19.0 s, one run of a variant | [Batches](sections-batch-length.md) |
| Lenders' processor time | 0.7 of the all-local job's | 1.6, 1.0, 0.9 | e25f57c8 |
| Stock DuckDB and polars, 8 GiB, 4 threads | 2.5x each | 2.99, 3.30, single runs | Just before 4505e264 |
| Their GB read; and written, one copy | Under 20; under 14 | 18.4 and 17.3; 16.6 and 14.2. e301a37 had 33 and 25-30; 27 and 17-18 | The same runs |
| The same at 16 GiB and 16 threads | 3x | 3.7, 7.1, single runs under `perf` | The same |
| Stock `pandas_orders`, `pandas_many_to_many`, `numpy_sort` | 2.5x | 1.5, 3.0, 1.3, single runs. A slow all-local input flatters the first and last | The same |
| Tuned `scipy_pagerank`, `pandas_orders`; `igraph_pagerank`, `pandas_many_to_many`, at 4 GiB | 2x; 3x | 1.60 (one run), 1.74-1.83; not timed whole on one machine, 4.2-4.6, where stock takes 3.1-3.6 | d64ac197 |
| Tuned group-by; `bincount` | 4x | 3.2; 9.1, single runs | d64ac197 |
| `bench/programs/unseen`, 4 GiB, 4 threads | Median 3x, all within 10x | Seven take 1.7-4.0x. Three have no figure; counting them as slower, the median is 3.4x | b852ca9f |
| A sector in the general tier | 0.4 µs | About 1 µs, on a busy machine | [Pruning](pruning-twins.md) |
| An empty lender's share; pairs that share data | 3 times; a tenth | 0.5-2.3 times; 3-5%. In the simulator only | [One placer](store-one-placer.md) |
| 1,000 idle lenders; 200 jobs at once | 2 cores; all admitted | 1.27 cores; all admitted. One run each | [etcd](fleet-reruns-and-etcd.md) |
| A slow lender | 0.9 of the speed within 10 s | 0.88-0.89 after 8-13 s, on a busy machine | [Slow lenders](store-slow-lenders.md) |
| The stall after a kill, with slabs of 1 GiB | 250 ms | **Met:** 16-21 ms, from 908-957 | [Patches](store-patches.md) |
| 600 GB in blocks of 4 MiB and of 16 KiB | 1.5 times the cost at 20 GB | Neither has finished | [The real size](scale-the-real-size.md) |
| 300 GB of real bytes, through two failures | Right | **Met,** at the network's pace | [Real bytes](scale-real-bytes.md) |
| joblib's pools: `loky`, `spawn`, `fork`, `forkserver` | 1.25 times one process | 1.36, 1.10, 0.90, 1.05, single runs on a busy machine | [Processes](a-tree-of-processes.md) |
| A small child's start | 10 ms more | 9.7 ms, on a busy machine | The same |
| A rehearsal's forecast at ten times the input | Within 30% | Not checked | |
| Tunables in the crates that decide speed | Under 300 | 490, from 470 | b852ca9f |
| CI on 32 cores | 12 minutes | **Met:** 7 minutes, beside other work | 40d21504 |

## `bench/programs/unseen` on b852ca9f, against 1229e506

Alternately, three runs each, with four programs side by side on 8 cores each. Every run that ended was right. The work between the commits was guided by these programs, so they are no longer unseen.

| | 1229e506 | b852ca9f |
|---|---|---|
| `mule_rank` | Not run, 1.52, 1.68 | 1.65, 1.64, 1.66 |
| `ledger_reconcile` | 3.33, 1.96, 3.30 | 3.24, 3.28, 2.47 |
| `watch_sessions` | Not run | 3.04, 2.86, 3.02 |
| `title_similarity` | Stopped at 8-10x | 2.90, 3.10, 2.75 |
| `cdr_rating` | 4.08, 3.78, 3.93 | 4.11, 3.65, 3.58 |
| `roaming_settlement` | 4.74, 4.73, 4.51 | 4.04, 4.88, 3.94 |
| `claims_adjudication` | Stopped after 51-80 s, or 4-6x | 2.93, 2.83, 3.18 |
| `referral_network` | Stopped after 25-44 s | Stopped after 37-52 s |

`card_velocity` and `care_pathways` were left out for want of time. The latter had not ended after 130 s on a busy machine.

## The core jobs on e25f57c8, against 1229e506

With 16 lenders. Alternately, three runs each, in their order. Every answer was right.

| | Commit | Slowdown | Far, s | All-local, s | GB read; by faults |
|---|---|---|---|---|---|
| `join` | 1229e506 | 1.81, 1.96, 1.67 | 17.6, 16.3, 16.2 | 9.7, 8.3, 9.7 | 40; 0% |
| | e25f57c8 | 1.88, 2.00, 2.01 | **18.5, 17.2, 17.9** | 9.9, 8.6, 8.9 | 41-42; 2-4% |
| `rollup` | 1229e506 | 1.88, 1.57, 1.28 | 9.9, 9.2, 8.9 | 5.3, 5.8, 6.9 | 29 |
| | e25f57c8 | 1.47, 1.53, 1.45 | 9.2, 9.0, 8.9 | 6.3, 5.9, 6.2 | 29 |
| `pagerank` | 1229e506 | 2.05, 1.92, 2.10 | 19.8, 19.0, 20.0 | 9.7, 9.9, 9.5 | 85 |
| | e25f57c8 | 1.96, 1.89, 1.87 | 19.2, 19.0, 18.9 | 9.8, 10.0, 10.1 | 85-87 |

`join` is 5-10% slower in each pair. The others' gains are within the old commit's spread, so `rollup`'s median of under 1.5x shows no more than that it lies near the mark.

On 4c0d9cf9, where a loop waits 200 ms before it bids, `join` took 1.76, 1.84 and 2.08 (far 18.9, 18.0 and 20.8 s). The first run still read 4% by faults, and the third was on a disturbed host. Between them, 1229e506 timed out once, on a disturbed host, and took 1.92 and 1.77 (17.5 and 19.0 s). So the loss is not shown to be cured.

## The core jobs on df1f1ec5, against 286d7bff

With 16 lenders. Alternately, three runs each, in their order. Every answer was right.

| | Commit | Slowdown | Far, s | All-local, s | GB read |
|---|---|---|---|---|---|
| `join` | 286d7bff | 1.90, 2.05, 2.08 | 19.1, 18.6, 17.5 | 10.0, 9.1, 8.4 | 40 |
| | df1f1ec5 | 1.81, 1.91, 1.90 | 15.4, 17.9, 17.1 | 8.5, 9.4, 9.0 | 39 |
| `rollup` | 286d7bff | 1.47, 1.67, 1.74 | 10.0, 10.4, 10.2 | 6.8, 6.2, 5.9 | 57 |
| | df1f1ec5 | 1.58, 1.51, 1.61 | 8.9, 8.8, 9.1 | 5.7, 5.8, 5.7 | 29 |
| `pagerank` | 286d7bff | 2.31, 1.94, 2.24 | 21.1, 21.7, 20.1 | 9.1, 11.2, 9.0 | 87 |
| | df1f1ec5 | 2.00, 2.05, 2.03 | 20.1, 19.2, 19.6 | 10.1, 9.4, 9.7 | 86 |

Median far times fell by 8%, 13% and 7%. Only `rollup`'s gain is larger than the old commit's spread. Kept fields save `pagerank` next to nothing at this size.

## On 120 lenders, with one killed

Alternately, at 100 Gbit/s. The first of 286d7bff's three runs met the time limit while the host withheld its processors, and gave no figure. The other runs were right.

| | Commit | Slowdown | Far, s | All-local, s |
|---|---|---|---|---|
| `join` | 286d7bff | 2.61, 2.51 | 25.0, 25.8 | 9.6, 10.3 |
| | ef186fea | 2.16, 2.17, 2.50 | 22.5, 22.2, **28.8** | 10.4, 10.3, 11.5 |
| `rollup` | 286d7bff | 1.93, 1.91 | 12.1, 12.1 | 6.3, 6.3 |
| | ef186fea | 1.58, 1.80, 1.45 | 10.4, 10.9, 10.5 | 6.5, 6.1, 7.2 |
| `pagerank` | 286d7bff | 2.45, 2.49 | 23.9, 25.1 | 9.8, 10.1 |
| | ef186fea | 2.35, 1.92, 1.98 | 22.6, 21.3, 23.0 | 9.6, 11.1, 11.6 |

Far times fell by about a tenth. The slowdowns fell by more, because the later commit's all-local runs happened to be slow.

## The core jobs on 5c9b1e92, against e301a37

Alternately, three runs each, in their order. Every answer was right. 5c9b1e92 still had the large groups of a partition's blocks, which 99ef31e5 took back; so `pagerank` may have lost its gain.

| | Commit | Slowdown | Far, s | All-local, s | Lenders' processor time, s |
|---|---|---|---|---|---|
| `join` | e301a37 | 2.12, 2.88, 2.08 | 19.4, 24.8, 18.2 | 9.1, 8.6, 8.8 | 237, 333, 235 |
| | 5c9b1e92 | 1.98, 1.71, 2.08 | 18.9, 18.3, 17.2 | 9.5, 10.7, 8.3 | 228, 223, 217 |
| `rollup` | e301a37 | 1.59, 2.00, 1.66 | 11.6, 10.7, 10.2 | 7.3, 5.4, 6.2 | 144, 136, 131 |
| | 5c9b1e92 | 1.58, 1.54, 1.83 | 9.6, 9.7, 9.6 | 6.1, 6.3, 5.3 | 119, 120, 120 |
| `pagerank` | e301a37 | 1.88, 2.02, 2.14 | 20.1, 20.9, 19.0 | 10.7, 10.4, 8.9 | 189, 192, 183 |
| | 5c9b1e92 | 1.95, 2.03, 2.02 | 19.0, 18.8, 18.4 | 9.7, 9.2, 9.1 | 137, 138, 139 |

Median far times fell by 5-10%, which is less than the spread of e301a37's own runs, so no gain in time is proved. Lenders' processor time fell by more than that for `rollup` and `pagerank`.
