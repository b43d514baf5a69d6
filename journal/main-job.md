# The main job, from the Baseline on

**The Baseline is commit 671a9d5,** the first on which all three jobs finished at 4 GiB with 8% local. Single runs on a busy
Xeon, far against all-local: `join` 27.2 s against 10.3, `rollup` 9.4 against 9.0, `pagerank` 28.2 against 9.5. To build it on a
fresh machine, install `libprotobuf-dev` first.

All figures below are from `bench/slowdown`, with right output and under the cap, on virtual machines of 32 cores.

| Case | Machine, commit | `join` | `rollup` | `pagerank` |
|---|---|---|---|---|
| Defaults, 5 pairs | idle EPYC, 70c76f9 | 1.76x (1.60-2.21) | 1.42x (1.34-1.46) | 1.77x (1.71-1.99) |
| Defaults, 5 pairs | busy Xeon, 837020b | 1.25x (0.94-1.85) | 0.98x (0.87-1.65) | 1.38x (1.03-1.71) |
| A lender killed, 1 pair | idle EPYC, 70c76f9 | 2.06x | 1.49x | 2.09x |
| Budget above the peak, 1 GiB, 3 pairs | idle EPYC, 70c76f9 | 0.85x | 1.03x | 1.01x |
| 2 GiB, 3 pairs | another idle EPYC, Baseline | over 100 s, 3 of 3 | 2.35x (2.04-2.85) | 2.89x (2.87-2.91) |
| The same, alternately | that EPYC, eb97765 | 2.34x (2.32-2.47) | 1.64x (1.61-1.88) | 2.18x (1.96-2.21) |

**Do not take the Xeon's row for a pass.** Its other cores were running tests, and its all-local `join` and `pagerank` took
12-13 s, where they take 7-9 s when it is quiet. The ratio depends on how slow the machine's own memory is.

The last row is worse than the first. Size, machine and commit all differ, and we did not find out which matters; a
regression from the changes to [residents](sections-residents.md) is not ruled out. 16 GiB and 16 threads were not measured.

**Where the time goes** on the EPYC:

| Job | Phase | All-local | Far | Why |
|---|---|---|---|---|
| `join` | probe | 8.7 s | 16.9 s | Instructions, not waiting: [three replays of each row](sections-gathers.md), the sort, and seven rounds of sends a window. |
| `pagerank` | build | 1.8 s | 6.4 s | It moves 9.6 GB in and 5.4 GB out, at 0.21 and 0.36 s/GB: 1.0 s over four threads. [The partitioning loop](sections-streams-and-cursors.md) loses about 1.5 s, for a reason that we have not found; tiles' mapping and checks are the rest. |

**Next,** in order of what each should give: keep a scout's state between rounds; stripe a table that takes many rounds over
fewer lenders; find the partitioning loop's cost with hardware counters; release without waiting, so that short chunks can use
cursors; and keep swept objects in the budget that residents leave unused (`rollup` uses 34 MiB of its 328).
