# What the fixes cost the core jobs

**`rollup` and `pagerank` take about as long as before. `join` is unsteady, and has been slower in each of three series: by 10% to 27% at the median.**

This compares 7f4d0a7, before the round's fixes, with ac1394b. Medians of three runs, with the best and the worst:

| Job | All-local | Far, 7f4d0a7 | Far, ac1394b | Change of the median | Slowdown |
|---|---|---|---|---|---|
| `join` | 8.9-14.2 s | 22.5 s (18.5-28.3) | 25.8 s (19.3-35.4) | +15% | 2.00x → 2.81x |
| `rollup` | 5.5-7.1 s | 11.1 s (10.6-12.4) | 10.8 s (10.4-12.4) | -3% | 1.89x → 1.76x |
| `pagerank` | 9.0-12.1 s | 20.5 s (20.2-21.5) | 20.2 s (19.5-23.8) | -1% | 2.01x → 2.01x |

The slowdown is the median of each far run over the all-local run before it. Those vary too, so believe the seconds. The host was short of processors during
one run of each commit, which is its worst of `join`. Neither commit meets 1.5x. All 18 far runs printed what the all-local runs printed, stayed within the budget,
and fetched at most 1% of their bytes by faults.

Earlier series had `join` 27% slower on bed3315, all of it in its probe, and 10% on 2b62b83; the others were within 4%.
`join` was [unsteady at 16 threads before](scale-sixteen-threads.md#once-more-on-52bc084). We have not looked for the cause.

## What was measured

- **The jobs:** 16 GiB, 16 threads, 8% local (1,311 MiB), seed 1, timed from start to exit. Each commit built and tuned them once, on a tenth of the size and another seed.
- **The cluster:** a fresh playground for each run, of 16 lenders with 20 µs of latency, over loopback. The job had 16 cores, and the lenders the other 16.
- **The order:** the commits in turn, the old one first, with no run to warm up.
- **All-local:** the stock compiler's build, in huge pages. It ran before each far run. The table has the range of all six.
- **The machine:** an otherwise idle virtual machine of 32 AMD EPYC cores, on a shared host.

This gives the figures for one commit:

    bench/slowdown --mb 16384 --threads 16 --lenders 16 --runs 3 --seed 1
