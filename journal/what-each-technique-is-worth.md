# What each technique is worth

[The figures of 49eadfa](figures-of-49eadfa.md#what-each-technique-is-worth) have a later table, from a quieter machine. It agrees with this one.

**The same answers.** `switches_change_only_the_speed` (tests/e2e/tests/tuning/tuned.rs, part of `make test`) runs the tuned `join`,
`rollup` and `pagerank` at 64 MB in 48 MiB with each `--without` switch and with all seven, and compares their output with the
stock build's. All 24 runs agree. So did every run below that finished.

**How these figures were taken.** `bench/slowdown --without`, one run each on its own seed, 4 threads, 4 lenders, 20 µs, the three
jobs at once on shared lender cores. **The machine was very busy** (load 115 to 570 on 32 cores), which punishes round trips most.
Believe the bytes; a time tells only of a difference of several times. `make bench BENCH=techniques` is the way to take the same table
on a quiet machine. Paging is `--without sections,prefetch,hints,fields`. Written bytes count both copies. "Thrashing" means that
the job printed that warning.

`rollup` and `pagerank` at 1 GiB in 82 MiB (commit d4ef062); `join` at 512 MiB in 128 MiB (045ce02):

| Job | Without | Seconds, busy machine | Fetched, GB | By faults, GB | Written, GB |
|---|---|---|---|---|---|
| `join` | nothing | 7.0 | 1.36 | 0.01 | 1.12 |
| `join` | `prefetch` | over 40 |  |  |  |
| `join` | `hints` | over 40, thrashing |  |  |  |
| `join` | `fields` | 6.4 | 1.39 | 0.00 | 1.09 |
| `join` | `sections` | over 40, thrashing |  |  |  |
| `join` | `credits` | 6.9 | 1.28 | 0.01 | 1.13 |
| `join` | `pacing` | 6.5 | 1.44 | 0.02 | 1.17 |
| `join` | `balancing` | 5.1 | 1.21 | 0.00 | 1.11 |
| `join` | paging | over 40, thrashing |  |  |  |
| `join` | all seven | over 40, thrashing |  |  |  |
| `rollup` | nothing | 8.8 | 3.47 | 0.00 | 2.95 |
| `rollup` | `prefetch` | over 40 |  |  |  |
| `rollup` | `hints` | 10.8 | 3.47 | 0.00 | 2.95 |
| `rollup` | `fields` | 24.1 | 31.40 | 0.00 | 14.81 |
| `rollup` | `sections` | over 40, thrashing |  |  |  |
| `rollup` | `credits` | 10.1 | 3.47 | 0.00 | 2.95 |
| `rollup` | `pacing` | 15.4 | 3.47 | 0.00 | 2.95 |
| `rollup` | `balancing` | 10.9 | 3.47 | 0.00 | 2.95 |
| `rollup` | paging | over 40, thrashing |  |  |  |
| `rollup` | all seven | over 40, thrashing |  |  |  |
| `pagerank` | nothing | 14.3 | 5.87 | 0.00 | 4.52 |
| `pagerank` | `prefetch` | 14.8 | 5.69 | 0.00 | 4.52 |
| `pagerank` | `hints` | over 40 |  |  |  |
| `pagerank` | `fields` | 16.1 | 6.66 | 0.00 | 4.52 |
| `pagerank` | `sections` | over 40, thrashing |  |  |  |
| `pagerank` | `credits` | 18.4 | 5.90 | 0.00 | 4.52 |
| `pagerank` | `pacing` | 16.2 | 5.89 | 0.00 | 4.52 |
| `pagerank` | `balancing` | 12.9 | 5.94 | 0.00 | 4.52 |
| `pagerank` | paging | over 40, thrashing |  |  |  |
| `pagerank` | all seven | over 40, thrashing |  |  |  |

The cases that ran out of time, again at 96 MiB in 48 MiB. Half of each job is then local, which flatters paging:

| Job | Without | Seconds, busy machine | Fetched, GB | By faults, GB | Written, GB |
|---|---|---|---|---|---|
| `join` | nothing | 1.4 | 0.34 | 0.01 | 0.22 |
| `join` | `prefetch` | 1.9 | 0.15 | 0.02 | 0.23 |
| `join` | `hints` | 3.7 | 0.20 | 0.01 | 0.20 |
| `join` | `sections` | 1.8 | 0.51 | 0.51 | 0.34 |
| `join` | paging | 1.5 | 0.40 | 0.40 | 0.29 |
| `join` | all seven | 2.0 | 0.69 | 0.69 | 0.31 |
| `rollup` | nothing | 0.7 | 0.34 | 0.00 | 0.25 |
| `rollup` | `prefetch` | over 18, thrashing |  |  |  |
| `rollup` | `hints` | 1.3 | 0.34 | 0.00 | 0.25 |
| `rollup` | `sections` | 3.5 | 3.49 | 3.49 | 1.49 |
| `rollup` | paging | 3.0 | 3.31 | 3.31 | 1.50 |
| `rollup` | all seven | 3.6 | 3.56 | 3.56 | 1.51 |
| `pagerank` | nothing | 1.3 | 0.58 | 0.06 | 0.48 |
| `pagerank` | `prefetch` | 1.3 | 0.52 | 0.04 | 0.49 |
| `pagerank` | `hints` | 7.9 | 13.92 | 0.17 | 0.89 |
| `pagerank` | `sections` | over 18, thrashing |  |  |  |
| `pagerank` | paging | over 18, thrashing |  |  |  |
| `pagerank` | all seven | over 18, thrashing |  |  |  |

## What they say

- **Field selection** cuts `rollup`'s fetched bytes ninefold (31.40 to 3.47 GB; the mark is threefold), and its written bytes fivefold.
  It saves `pagerank` 12% of its fetches, and `join`, whose tables are columns already, nothing.
- **Sections** are worth the most. Without them every byte comes by faults, and no job finished at the larger size. With them,
  1% or less comes by faults there.
- **Prefetch** saves waits, not bytes. The jobs that gather from far memory, `join` and `rollup`, ran out of time without it.
  `pagerank` gathers from a resident array, and its cost there was lost in the noise. Looking ahead has a price: the small `join`
  fetches 0.34 GB with it and 0.15 GB without.
- **Hints** include residency. Without it the small `pagerank` fetches 24 times as much. `rollup` moves the same bytes either way.
- **Credits, pacing and balancing** change no bytes to speak of, and these times are too noisy to show anything. They are for many
  jobs on few lenders and for stalls: see [credits and balancing](store-credits-and-balancing.md) and [pacing](cache-budget-and-pacing.md).

## What went wrong on the way

With everything on, at 1 GiB in 82 MiB, `pagerank` first took 87 s and fetched 83 GB by faults, and `join` did not finish in 90 s.
`pagerank`'s statistics showed its streams turned into tiles and its 16 MiB resident array only partly local. After 630ec2d, 25313ec
and 861d70b it fetches nothing to speak of by faults. `join` still thrashed at that size on 045ce02: over 40 s, and in the one run
that finished (without `fields`), 29% of 4.1 GB by faults. That is why it has another size above.
