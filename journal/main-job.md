# The main job, from the Baseline on

**The Baseline is commit 671a9d5,** the first on which all three jobs finished at 4 GiB with 8% local. Single runs on a busy
Xeon, far against all-local: `join` 27.2 s against 10.3, `rollup` 9.4 against 9.0, `pagerank` 28.2 against 9.5. To build it on a
fresh machine, install `libprotobuf-dev` first.

All figures below are by the rules of `bench/slowdown`, with right output and under the cap, on virtual machines of 32 cores.

## The first rounds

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
regression from the changes to [residents](sections-residents.md) is not ruled out.

## Since then

Medians at the defaults, on an idle EPYC unless a row says otherwise. [Performance](../docs/reference/performance.md) has the ranges and the other cases.

| Commit | What had changed | `join` | `rollup` | `pagerank` |
|---|---|---|---|---|
| ac36cce, 3 pairs | | 1.91x, 15.3 s | 1.29x, 5.3 s | 1.98x, 13.0 s |
| 2bb1ea9, 5 pairs, another host | [Suspended scouts](sections-suspended-scouts.md), [forecasts](pass-forecasts.md), a log for partitions | 1.29x, 9.9 s | 1.49x, 4.5 s | 1.73x, 10.6 s |
| 144767f, 5 pairs, ac36cce's host | [Keyed partitions](sections-partitions.md), [silent stores](sections-silent-stores.md), [the checksum](store-data-path.md), [convoys](cache-convoys.md) | 1.35x, 9.7 s | 1.37x, 4.3 s | **1.63x**, 11.2 s |
| 2bb1ea9, 5 pairs, a Xeon | | 0.99x, 11.5 s | 0.89x, 6.1 s | 1.51x, 12.8 s |
| 144767f, 5 pairs, a Xeon | | 1.30x, 17.8 s | 0.66x, 4.7 s | 1.31x, 11.2 s |

Hosts differ by more than most changes do, so only the first and third rows can be compared. On the Xeon the `join` of the last row was slow and
uneven (0.94x to 1.67x). We put that down to the machine, as the EPYC shows no loss, but did not run both commits there side by side.

## What is left: `pagerank`

| Phase | All-local | Far | Why |
|---|---|---|---|
| build | 1.4 s | 4.1 s | It reads 9.6 GB and writes 5.4 GB through TCP, on the job's own four cores. [Three designs](sections-partitions.md) for its partitions took it from about 6 s. |
| rank | 4.5 s | 6.0 s | It reads 13 GB. The loop itself is [at its floor](sections-partitions.md). |

**The floor.** The job must receive 22.5 GB and send 8.1 GB, once each. At the measured 0.21 and 0.36 s/GB, over four threads, that is 1.9 s, or 1.29x. With the
checksums, the checks in the loops and the mapping of tiles we estimate 1.44x for this design, and 1.57x with a lender killed. The rest is spread thinly: in a profile on a newer EPYC,
no one removable cost was over 2%. At 16 GiB the all-local run is slower for each edge, and the ratio is 1.38x.

**With 16 threads the lenders set the pace** wherever a job writes: its threads wait for most of such a phase, and [direct writes](cache-convoys.md), which spare the lenders, are a
third quicker. In `pagerank`'s rank loop it is the job's own cores.

**Next:** find why relays are slower than their cost explains, with many threads; receive without a copy, on a real network card; and pack the
integers of a stream on the lender. Summing `a[b[i]]` on the lenders was rejected on paper: each would need the whole table, or the bytes on the wire would double.

## After saturation, two batches, columns and the end of the trials

16 GiB, 8% local, 16 threads, 120 lenders on 16 cores, 100 Gbit/s, the busiest killed. Three alternating runs on a machine of 32 EPYC cores. No run was wrong. The changes were not timed apart.

| | aa677c28 | Far seconds | 12168ca7 | Far seconds |
|---|---|---|---|---|
| `join` | 2.35x, 2.33x, 2.30x | 27.8, 20.8, 21.0 | **3.56x**, 2.02x, 2.02x | 41.9, 18.7, 18.1 |
| `rollup` | 1.67x, 1.93x, 1.81x | 11.8, 10.9, 11.1 | 1.37x, 1.68x, 1.57x | 9.5, 9.6, 9.4 |
| `pagerank` | 2.06x, 2.40x, 2.32x | 22.2, 21.5, 21.7 | 1.85x, 2.15x, 2.05x | 20.8, 21.1, 20.2 |

The host was disturbed during the first run of each commit, which slowed the all-local runs too. That does not explain all of `join`'s 41.9 s: it read 50.5 GB, where the other five read under 40.
A wrong [escape](escape-from-a-crawl.md) would look so, but its statistics were not kept. `pagerank` gained only 4% by the clock. Lenders still take 0.9 to 1.5 times the local job's processor time in the calm runs, where the aim is 0.8.

## After warm buffers, shorter loops, and page faults first

The same setting and machine, with three alternating runs. No run was wrong. **The core jobs did not gain, and `pagerank` lost.**

| | 72056f73 | Far seconds | 88f5b57d | Far seconds |
|---|---|---|---|---|
| `join` | **3.62x**, 2.16x, 1.98x | 39.3, 20.6, 18.7 | 2.29x, 1.99x, 2.27x | 22.4, 18.0, 21.6 |
| `rollup` | 1.56x, 1.64x, 1.73x | 9.6, 9.4, 9.7 | 1.65x, 1.72x, 1.51x | 9.7, 9.1, 8.9 |
| `pagerank` | 2.24x, 2.19x, 2.18x | 22.6, 20.5, 20.8 | 2.16x, 2.34x, 2.40x | 22.3, 21.9, 23.7 |

[The bulk path's changes](store-cost-of-bulk.md) alone had taken `pagerank` from 21.5 s to 19.8. It now reads 12 to 14% of its bytes by page faults, where it read none.
So the likely cause is that [nests with only tiles begin on page faults](page-faults-first.md). That rule was tried with 4 threads, where `pagerank` did not lose. It was not timed apart with 16.
No run of `join` took twice as long, but three cannot show that [its wrong escape](sections-fewer-sends.md#the-slow-runs) is cured. Lenders took 0.9 to 1.6 times the local job's processor time.

Six other programs ran in the same turns, at 4 GiB with 4 threads, four at a time. Each commit tuned its own. Their all-local times varied by up to a half, so compare the seconds.

| Far seconds | 72056f73 | 88f5b57d | Its slowdowns |
|---|---|---|---|
| `basket-affinity` | 15.1, 12.8, 12.7 | 10.7, 11.3, 10.4 | 1.6-1.9x |
| `click-sessions` | 10.5, 9.4, 9.2 | 8.5, 7.6, 7.9 | 3.3-4.6x |
| `cdr_rating` | 7.0, 6.7, 6.7 | 5.8, 6.0, 6.2 | 2.2-2.7x |
| `roaming_settlement` | 29.9, 36.0, 34.3 | 28.6, 27.7, **38.1** | 3.4-4.6x |
| `order-revenue` | 15.5, 12.5, 14.0 | 13.3, 14.5, 14.4 | 2.8-3.0x |
| `trade-marks` | 10.4, 9.0, 8.9 | **12.2, 12.0, 10.9** | 3.4-3.7x |

`trade-marks` lost a third, and reads 10% by faults where it read 4%. `call-rating` and `seller-trust` did not build on that machine, at either commit; the cause was not kept.

[The cause](buffers-of-an-ended-loop.md) proved to be the buffers of the loop before.

## After the samples were carried

The same cluster, by `bench/phases`, with the busiest lender killed after 6 s. Alternating runs on a quiet machine of 32 EPYC cores; every answer was right. Between the two commits, an ended loop gives up its buffers sooner,
and [sampled time no longer looks like a crawl](samples-that-looked-like-a-crawl.md). The later one ran with a trace of the probe's debt. On another such machine, all-local took 8.5 s for `join` and 9.5 for `pagerank`.

| Far seconds | 0c93a12f | c7594cd8 |
|---|---|---|
| `join` | 18.9, 19.0, 18.1, 17.5, 17.2, 17.3 | 18.7, 18.2, 18.8, 17.8, 17.7, 17.4, 18.1 |
| Its sends, millions | 1.56-1.94 | **1.82-2.33** |
| `pagerank` | 21.1, 20.4, 20.7 | 20.9, 20.2, 19.9 |
| Its page faults | 11,300-13,800 | 5,200-5,300 |
| `rollup` | 9.6, 9.0 | 9.5, 8.7 |

**The mark of 1.5x is still missed by far.** No run of `join` was over 1.07 times its median. No wait was longer than 0.15 s.

**Next:**

1. `join` makes 15% more sends than before. Our guess is that the probe's buffers are now freed between two of its pieces, and its batches grow anew. That was not traced.
2. `pagerank` still waits about 16 thread-seconds in page faults while it builds its adjacency lists, where it waited 21. With tiles from the start, the build once took 7.3-7.7 s; it now takes 7.9-8.1.
3. By estimate, half of `join`'s sends are for [its stragglers](samples-that-looked-like-a-crawl.md#what-is-left-of-join).

[The night with TLS](night-with-tls.md) continues this page.
