# With room for everything, a job runs at its all-local speed

The mark is 1.1x. Each job ran with `--mb 1024 --threads 4` and `--local-memory 1400MiB`, against the stock build on huge
pages. Runs alternated, five of each, with memory warmed before each. The four cores were ours but for the idle lenders;
the rest of the machine was very busy, and the stock build's own median was up to 46% above its best run. So the best
runs say more than the medians.

| Job | stock, median (best) | untuned | tuned | best against best, untuned / tuned |
|---|---|---|---|---|
| rollup | 2.90 (2.06) s | 2.83 (2.08) | 2.75 (1.99) | 1.01 / 0.97 |
| pagerank | 2.48 (2.10) | 2.26 (2.14) | 2.46 (2.04) | 1.02 / 0.97 |
| join | 3.65 (3.11) | 2.75 (2.20) | 2.41 (2.32) | 0.71 / 0.75 |
| polars_join | 3.33 (2.48) | 2.69 (2.46) | not run | 0.99 |
| graph_rank | 2.66 (1.82) | 2.65 (1.88) | not run | 1.03 |

We did not find out why `join` is faster than its stock build.

An earlier series of three runs, without warming, had polars at 1.34x and tuned rollup at 1.20x. A profile of polars
showed 45% of its samples in the kernel's clearing of pages: the virtual machine had handed them back to its host. The
job took no fault of ours and moved no byte. In a series of seven with warming, polars took 2.04 s against 2.27 s; rollup's
runs in that series shared their cores with other work (medians of 4.5 s against 3.0 s; best runs 2.11 and 1.87 s against 1.91 s).

To repeat it: `bench/slowdown --mb 1024 --local 1.4 --limit 1.1`.
