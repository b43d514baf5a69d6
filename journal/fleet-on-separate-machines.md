# The fleet on 163 machines

Forty compute machines of three cores, 120 lenders of one core and 2.75 GiB, and three etcd members, each a virtual machine of its own.
One run, on 144767f, recorded by `bench/fleet/machines`. Each compute machine ran one tuned core job, all starting together:
`--mb 2560 --threads 16`, 640 MiB local, a seed of its own, and a plan from `--mb 51`. No timeout was set by hand.

**The network was far slower than 20 µs, so no slowdown is claimed.** It is tunnelled, at the machines' own expense. A TCP handshake with
a lender took 3.8 ms at the median before the jobs began; under load 3.9 ms, and 72 ms at the 99th percentile. The processors may have differed.

The forty peaks add up to **108 GB**, and the lenders held up to 217 GB of copies at once.

| After | Jobs running | One lender was | Most seen with one copy | Two copies again within |
|---|---|---|---|---|
| 15 s | 40 | killed | 1.1 GB | 4 s |
| 33 s | 40 | paused for 12 s | 1.1 GB | 12 s, 10 s for 98% |
| 50 s | 40 | cut off from all for 12 s | 1.2 GB | 15 s |
| 70 s | 28 | stopped by a loss of power | 0.7 GB | 6 s |
| 88 s | 24 | cut off from the jobs for 12 s | 1.0 GB | 6 s |

These are from `farside status`, every two seconds, or five while a lender was silent. It also counts slabs that are being reserved or fenced, so it is often not at zero.

**All 40 runs printed what the stock build does,** and none passed its cap.

| | Runs | Took | Highest peak | Longest stall | Prefetched, unused |
|---|---|---|---|---|---|
| rollup | 13 | 55-71 s | 556 MiB | 5.1 s | 0.0% |
| pagerank | 13 | 79-102 s | 604 MiB | 8.6 s | 2.3% |
| join | 14 | 103-121 s | 606 MiB | 10.6 s | 11.6% |

The stalls are far over the marks for a fast network, 250 ms and 1 s. Patience grows with the slowest answers, and the lenders' cores were
nearly full. The unused shares are over 1% too, probably because [streams look further ahead](sections-short-chunks.md) when they have to wait longer.
The lenders served 383 GB, the busiest 1.55 times the mean, over as many as 108,000 connections.

Each machine's load in the 55 s in which all jobs ran is in [fleet-machines.csv](figures/fleet-machines.csv). The least, the median and the most:

| | Busy, % | Taken by the host, %, included in that | Received, MB/s | Sent, MB/s |
|---|---|---|---|---|
| compute | 53, 71, 75 | 0, 3, 20 | 25, 87, 163 | 53, 63, 85 |
| lenders | 56, 76, 93 | 5, 12, 27 | 32, 42, 62 | 22, 47, 71 |
| etcd | 8, 15, 19 | 0, 0, 1 | under 0.2 | under 0.1 |

## An earlier run

On 0d7ed2e, with four cores and `--mb 3000` (127 GB in all), the jobs ran again and again for 150 s through the same five kinds of fault. All 72 runs were right.
The joins took 219-323 s and dropped 64% of what they prefetched, which led to [shared frames](sections-short-chunks.md).
