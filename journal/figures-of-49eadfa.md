# The figures of 49eadfa

These were published before the pager, the write path and the general tier were rebuilt. The sweeps of the local share, the latency and the techniques have not been repeated since.

## The core jobs

Every figure on this page is of commit 49eadfa, at 8% local and 20 µs. The aim is 1.5x; with 120 lenders it is 2x, and with lenders on 2 cores 1.6x.
**`pagerank` misses it with 16 threads and with a lender killed, `rollup` with a lender killed, and all three with lenders on 2 cores.**

- The rows with 16 threads are of 16 GiB, on a virtual machine of 32 EPYC cores (Zen 5). The first has five pairs of runs, and the second three.
  `join`'s all-local runs were slow in the first, and flatter it: they usually take about 10 s. A later series, on 52bc084, gave 1.67x.
- The rows with 4 threads are of 4 GiB, on machines of 8 cores. They have three pairs, or five with lenders on 2 cores.
- **The machine matters more than the commit.** On a Zen 3, the first row is 1.76x, 1.69x and 1.91x. See [the comparison with e79b322](scale-sixteen-threads.md#on-49eadfa).

| Case | `join` | `rollup` | `pagerank` |
| --- | --- | --- | --- |
| 16 threads, 16 lenders | **1.04x** (0.94-1.51), 13.1 s → 14.7 s | **1.26x** (1.19-1.39), 5.4 s → 6.6 s | **1.54x** (1.45-1.92), 7.3 s → 11.5 s |
| 16 threads, 120 lenders on 16 cores | **1.62x** (1.49-1.81), 10.5 s → 17.0 s | **1.41x** (1.39-1.55), 5.0 s → 7.2 s | **1.84x** (1.74-2.04), 6.8 s → 12.5 s |
| 4 threads, 4 lenders | **1.12x** (1.07-1.25), 7.4 s → 9.1 s | **1.26x** (1.18-1.34), 3.7 s → 4.7 s | **1.48x** (1.25-1.68), 5.5 s → 8.1 s |
| 4 threads, one lender killed | **1.22x** (1.16-1.59), 6.1 s → 7.5 s | **1.53x** (1.32-1.61), 3.0 s → 4.5 s | **1.80x** (1.42-1.94), 4.8 s → 8.6 s |
| 4 threads, lenders on 2 cores | **1.75x** (1.63-2.48), 6.0 s → 10.2 s | **2.09x** (2.03-2.93), 3.7 s → 8.3 s | **1.73x** (1.34-3.56), 6.4 s → 10.6 s |

### Traffic and stalls

Bytes and stalls are those of the last run. Bytes are payload, without the headers of frames and packets; written bytes count
both copies. Lender CPU is user and system time, summed over the lenders, polling included.

| Case | Job | Peak, MiB | Fetched, GB | By faults, GB | Written, GB | Lender CPU, s | p99 stall, ms | Longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 threads, 16 lenders | `join` | 1240 | 39.93 | 0.00 | 34.00 | 190.5 | 0.20 | 46.98 |
| 16 threads, 16 lenders | `rollup` | 324 | 56.69 | 0.00 | 37.24 | 83.9 | 1.84 | 39.11 |
| 16 threads, 16 lenders | `pagerank` | 1238 | 87.88 | 0.33 | 62.77 | 123.5 | 3.15 | 50.30 |
| 16 threads, 120 lenders on 16 cores | `join` | 1239 | 39.90 | 0.03 | 34.20 | 160.3 | 1.31 | 35.41 |
| 16 threads, 120 lenders on 16 cores | `rollup` | 330 | 56.70 | 0.00 | 37.24 | 84.1 | 2.62 | 38.61 |
| 16 threads, 120 lenders on 16 cores | `pagerank` | 1240 | 87.84 | 0.19 | 63.49 | 117.8 | 4.19 | 33.06 |
| 4 threads, 4 lenders | `join` | 307 | 9.89 | 0.00 | 8.53 | 22.1 | 0.92 | 24.55 |
| 4 threads, 4 lenders | `rollup` | 88 | 14.18 | 0.00 | 9.31 | 15.2 | 1.31 | 6.67 |
| 4 threads, 4 lenders | `pagerank` | 306 | 22.18 | 0.00 | 17.18 | 21.0 | 1.31 | 10.96 |
| 4 threads, one lender killed | `join` | 309 | 9.93 | 0.00 | 8.55 |  | 0.79 | 20.65 |
| 4 threads, one lender killed | `rollup` | 89 | 14.18 | 0.00 | 9.31 |  | 1.31 | 18.30 |
| 4 threads, one lender killed | `pagerank` | 306 | 22.06 | 0.00 | 15.78 |  | 1.84 | 20.65 |
| 4 threads, lenders on 2 cores | `join` | 307 | 9.91 | 0.00 | 8.53 | 14.3 | 1.05 | 27.11 |
| 4 threads, lenders on 2 cores | `rollup` | 91 | 14.20 | 0.01 | 9.31 | 14.1 | 3.67 | 10.87 |
| 4 threads, lenders on 2 cores | `pagerank` | 306 | 22.13 | 0.00 | 15.81 | 15.5 | 3.67 | 11.34 |

### Seconds by phase: 16 threads, 16 lenders

| Job | Phase | All local | Far | Difference |
| --- | --- | --- | --- | --- |
| `join` | generate | 1.05 | 1.86 | +0.81 |
| `join` | build | 0.89 | 1.23 | +0.34 |
| `join` | probe | 9.09 | 11.00 | +1.91 |
| `join` | report | 0.11 | 0.10 | -0.00 |
| `rollup` | generate | 0.25 | 1.40 | +1.15 |
| `rollup` | filter | 0.68 | 0.64 | -0.03 |
| `rollup` | group | 0.49 | 0.69 | +0.21 |
| `rollup` | lookup | 2.06 | 2.06 | -0.00 |
| `rollup` | update | 0.90 | 1.20 | +0.30 |
| `rollup` | reread | 0.72 | 0.47 | -0.25 |
| `pagerank` | generate | 0.70 | 0.68 | -0.02 |
| `pagerank` | build | 1.26 | 5.29 | +4.03 |
| `pagerank` | rank | 5.04 | 5.22 | +0.19 |
| `pagerank` | report | 0.15 | 0.12 | -0.03 |

## Local share

On virtual machines of 8 EPYC cores: 4 GiB, 8% local, 4 threads and 4 lenders, unless a row says otherwise. Three pairs of runs. Each job had a machine of its own, and their hosts were busy, so differences under 20% are noise. At 4%, `join` meets [a cliff](governor.md#the-laws-measured) in most runs.

The cap on the whole process, as a share of the job's all-local peak.

| Local share | `join` | `rollup` | `pagerank` |
| --- | --- | --- | --- |
| 2%, at 8 GiB | **3.41x** (2.55-3.46), 13.5 s → 43.4 s | **1.10x** (0.83-1.19), 8.8 s → 9.7 s | **2.50x** (1.84-3.94), 12.1 s → 29.7 s |
| 4% | **5.18x** (1.51-5.85), 6.4 s → 31.9 s | **1.11x** (1.02-1.15), 4.1 s → 4.4 s | **1.38x** (1.33-1.41), 6.2 s → 8.4 s |
| 8% | **1.26x** (1.21-1.46), 5.6 s → 7.6 s | **1.02x** (0.99-1.26), 3.9 s → 4.3 s | **1.53x** (1.41-1.68), 4.7 s → 7.6 s |
| 32% | **1.16x** (1.02-1.20), 6.3 s → 6.4 s | **1.34x** (0.97-1.55), 3.6 s → 4.6 s | **1.54x** (1.44-1.75), 4.7 s → 7.2 s |
| 140% | **0.86x** (0.83-1.05), 7.9 s → 6.6 s | **0.95x** (0.93-1.05), 3.2 s → 3.4 s | **0.95x** (0.78-1.19), 5.1 s → 4.8 s |

## Latency

On virtual machines of 8 EPYC cores: 4 GiB, 8% local, 4 threads and 4 lenders, unless a row says otherwise. Three pairs of runs. Each job had a machine of its own, and their hosts were busy, so differences under 20% are noise.

What the lenders add to each round trip, on top of loopback's own time.

| Added latency | `join` | `rollup` | `pagerank` |
| --- | --- | --- | --- |
| 5 µs | **1.07x** (1.07-1.60), 6.9 s → 7.4 s | **1.14x** (1.11-1.53), 3.5 s → 3.8 s | **1.40x** (1.23-1.46), 5.6 s → 8.1 s |
| 20 µs | **1.22x** (0.89-2.29), 6.0 s → 7.3 s | **1.12x** (1.03-1.29), 3.5 s → 3.9 s | **1.37x** (1.33-1.48), 5.8 s → 8.0 s |

## A limited link

On virtual machines of 8 EPYC cores: 4 GiB, 8% local, 4 threads and 4 lenders, unless a row says otherwise. Three pairs of runs. Each job had a machine of its own, and their hosts were busy, so differences under 20% are noise. [The journal](transport-beyond-loopback.md) has runs between network namespaces and under TLS.

One link, each way, joins the job to all its lenders (`--job-bandwidth`). The second copy, which one lender relays to another,
does not cross it.

| The job's link | `join` | `rollup` | `pagerank` |
| --- | --- | --- | --- |
| No limit | **1.22x** (0.89-2.29), 6.0 s → 7.3 s | **1.12x** (1.03-1.29), 3.5 s → 3.9 s | **1.37x** (1.33-1.48), 5.8 s → 8.0 s |
| 100 Gbit/s | **1.44x** (1.25-1.47), 5.9 s → 7.6 s | **1.09x** (0.94-1.22), 3.4 s → 3.8 s | **1.31x** (1.24-1.36), 6.3 s → 8.2 s |
| 25 Gbit/s | **1.45x** (1.18-1.60), 5.5 s → 7.9 s | **1.34x** (1.20-1.64), 3.2 s → 4.6 s | **1.37x** (1.17-1.43), 6.0 s → 8.5 s |

## What each technique is worth

One pair of runs each, stopped at 8 times all-local; otherwise as above. The first row was each machine's first run, and is slower than the same case in any other table, so only differences of twofold or more mean anything.

The same tuned programs, with `farside run --without`. Paging with read-ahead is `--without sections,prefetch,hints,fields`.
"Against the first" divides a row's slowdown by the first row's: it is the gain from what was switched off.

| Job | Case | Slowdown | Against the first | Fetched, GB | By faults, GB | Written, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `join` | Everything on | **2.60x**, 5.3 s → 13.8 s | 1.00x | 9.87 | 0.00 | 8.57 |
| `join` | Without prefetch | timed out |  |  |  |  |
| `join` | Without hints | **3.41x**, 6.3 s → 21.5 s | 1.31x | 15.08 | 0.79 | 11.96 |
| `join` | Without fields | **1.25x**, 5.5 s → 6.9 s | 0.48x | 9.87 | 0.00 | 8.55 |
| `join` | Without sections | timed out |  |  |  |  |
| `join` | Without governor | **1.45x**, 5.2 s → 7.5 s | 0.56x | 9.87 | 0.00 | 8.55 |
| `join` | Without packing | **1.01x**, 6.7 s → 6.8 s | 0.39x | 9.91 | 0.00 | 8.53 |
| `join` | Paging with read-ahead | timed out |  |  |  |  |
| `rollup` | Everything on | **1.80x**, 3.5 s → 6.2 s | 1.00x | 14.18 | 0.00 | 9.31 |
| `rollup` | Without prefetch | timed out |  |  |  |  |
| `rollup` | Without hints | **1.35x**, 2.9 s → 3.9 s | 0.75x | 14.18 | 0.00 | 9.31 |
| `rollup` | Without fields | **6.64x**, 3.3 s → 21.7 s | 3.69x | 124.77 | 9.26 | 59.76 |
| `rollup` | Without sections | timed out |  |  |  |  |
| `rollup` | Without governor | **1.09x**, 3.3 s → 3.6 s | 0.61x | 14.17 | 0.00 | 9.31 |
| `rollup` | Without packing | **1.25x**, 3.2 s → 4.0 s | 0.70x | 14.18 | 0.00 | 9.31 |
| `rollup` | Paging with read-ahead | timed out |  |  |  |  |
| `pagerank` | Everything on | **1.78x**, 4.6 s → 8.1 s | 1.00x | 22.21 | 0.00 | 17.28 |
| `pagerank` | Without prefetch | **2.14x**, 4.5 s → 9.6 s | 1.21x | 22.07 | 0.00 | 17.07 |
| `pagerank` | Without hints | **2.48x**, 6.8 s → 16.8 s | 1.40x | 28.62 | 0.04 | 18.79 |
| `pagerank` | Without fields | **1.91x**, 4.9 s → 9.4 s | 1.08x | 25.17 | 0.00 | 15.73 |
| `pagerank` | Without sections | timed out |  |  |  |  |
| `pagerank` | Without governor | **1.85x**, 4.4 s → 8.2 s | 1.04x | 22.13 | 0.00 | 15.79 |
| `pagerank` | Without packing | **1.58x**, 5.2 s → 8.2 s | 0.89x | 22.18 | 0.00 | 17.24 |
| `pagerank` | Paging with read-ahead | timed out |  |  |  |  |

## Against earlier versions

On virtual machines of 8 EPYC cores: 4 GiB, 8% local, 4 threads and 4 lenders, unless a row says otherwise. Three pairs of runs. Each job had a machine of its own, and their hosts were busy, so differences under 20% are noise. Each job ran all three versions on one machine, one after another. The first design is commit e79b322: **with 4 threads the second is no faster on these jobs.**

Baseline is the first commit on which all three jobs finished at full size.

| Job | Case | Slowdown | Against the first | Fetched, GB | By faults, GB | Written, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `join` | This version | **1.12x** (1.07-1.25), 7.4 s → 9.1 s | 1.00x | 9.89 | 0.00 | 8.53 |
| `join` | The first design | **1.15x** (1.10-1.29), 6.4 s → 7.8 s | 1.02x | 10.16 | 0.00 | 8.59 |
| `join` | Baseline | **3.13x** (2.94-3.21), 6.3 s → 18.4 s | 2.79x | 9.35 | 0.00 | 8.81 |
| `rollup` | This version | **1.26x** (1.18-1.34), 3.7 s → 4.7 s | 1.00x | 14.18 | 0.00 | 9.31 |
| `rollup` | The first design | **1.25x** (1.20-1.34), 3.8 s → 4.8 s | 0.99x | 14.17 | 0.00 | 9.31 |
| `rollup` | Baseline | **2.26x** (1.85-3.53), 3.8 s → 7.6 s | 1.79x | 14.24 | 0.00 | 11.73 |
| `pagerank` | This version | **1.48x** (1.25-1.68), 5.5 s → 8.1 s | 1.00x | 22.18 | 0.00 | 17.18 |
| `pagerank` | The first design | **1.32x** (1.22-1.65), 5.6 s → 7.4 s | 0.89x | 22.64 | 0.00 | 16.37 |
| `pagerank` | Baseline | **2.31x** (2.21-2.50), 5.1 s → 11.9 s | 1.55x | 29.23 | 0.00 | 18.25 |
