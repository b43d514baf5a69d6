# What the fixes cost the core jobs

**`rollup` and `pagerank` take about as long as before. `join` takes a tenth longer, and now and then much more.**

This compares 7f4d0a7, before the round's fixes, with 2b62b83. Later commits were not measured in this way; [ordering the drains](bugs/racy-stores-leave-two-different-copies.md) has figures of its own.
Medians of three runs, with the best and the worst:

| Job | All-local | Far, 7f4d0a7 | Far, 2b62b83 | Change of the median | Slowdown |
|---|---|---|---|---|---|
| `join` | 8.6-10.7 s | 17.4 s (17.0-18.4) | 19.1 s (19.1-24.5) | +10% | 1.95x → 2.01x |
| `rollup` | 5.5-6.5 s | 10.7 s (10.3-10.8) | 11.1 s (10.6-11.2) | +4% | 1.65x → 1.95x |
| `pagerank` | 9.2-10.7 s | 20.7 s (19.9-20.7) | 20.2 s (19.9-20.9) | -2% | 1.99x → 2.16x |

The slowdown is the median of each far run over the all-local run before it. Those vary by more than the far runs do, so believe the seconds. Neither commit meets 1.5x.
All 18 far runs printed what the all-local runs printed, stayed within the budget, and fetched under 1% of their bytes by faults.

An earlier series, on bed3315, had `join` 27% slower at the median, all of it in its probe, and the others 1% and 4%.
`join` was [unsteady at 16 threads before](scale-sixteen-threads.md#once-more-on-52bc084). We have not looked for the cause.

## What was measured

- **The jobs:** 16 GiB, 16 threads, 8% local (1,311 MiB), seed 1, timed from start to exit. Each commit built and tuned them once, on a tenth of the size and another seed.
- **The cluster:** a fresh playground for each run, of 16 lenders with 20 µs of latency, over loopback. The job had 16 cores, and the lenders the other 16.
- **The order:** the commits in turn, the old one first, with no run to warm up.
- **All-local:** the stock compiler's build, in huge pages. It ran before each far run. The table has the range of all six.
- **The machine:** an otherwise idle virtual machine of 32 AMD EPYC cores, on a shared host.

This gives the figures for one commit:

    bench/slowdown --mb 16384 --threads 16 --lenders 16 --runs 3 --seed 1
