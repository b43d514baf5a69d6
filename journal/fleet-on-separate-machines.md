# The fleet on 163 machines

Forty compute machines of four cores, 120 lenders of one core and 2.75 GiB, and three etcd members, each a virtual machine of its own.
One run, on 0d7ed2e. Each compute machine ran one tuned core job again and again for 150 s, and then to the end of its last run:
`--mb 3000 --threads 16`, 750 MiB local, a seed of its own, and a plan from `--mb 51`. No timeout was set by hand.

**The network was far slower than 20 µs, so no slowdown is claimed.** It is tunnelled, at the machines' own expense. A TCP handshake with
a lender took 2.9 ms at the median before the jobs began; under load 4.8 ms, and 54 ms at the 99th percentile. The processors differed.

The first forty runs' peaks add up to **127 GB**, and the lenders held up to 251 GB of copies at once.

| After | One lender was | Copies that it held | Two copies again within |
|---|---|---|---|
| 25 s | killed | 2.4 GB | 13 s for 97% |
| 55 s | paused for 15 s | over 1.6 GB | 11 s |
| 85 s | cut off from all for 15 s | 2.4 GB | 16 s, 11 s for 90% |
| 115 s | stopped by a loss of power | 2.6 GB | 10 s |
| 140 s | cut off from the jobs for 15 s | `status` still reached it | |

These are from `farside status`, every two seconds. It also counts slabs that are being reserved or fenced, so it is seldom at zero.

**All 72 runs printed what the stock build does,** and none passed its cap.

| | Runs | Took | Highest peak | Longest stall | Prefetched, unused |
|---|---|---|---|---|---|
| rollup | 32 | 51-89 s | 556 MiB | 6.2 s | 0.0% |
| pagerank | 26 | 77-121 s | 714 MiB | 8.6 s | 2.2% |
| join | 14 | 219-323 s | 714 MiB | 6.3 s | 64%, which led to [shared frames](sections-short-chunks.md) |

The stalls are far over the marks for a fast network, 250 ms and 1 s. Patience grows with the slowest answers, and the lenders' cores were
nearly full. The lenders served 942 GB, the busiest 1.55 times the mean, over as many as 96,500 connections.

Each machine's load in the first 150 s is in [fleet-machines.csv](../docs/fleet-machines.csv). The least, the median and the most:

| | Busy, % | Taken by the host, %, included in that | Received, MB/s | Sent, MB/s |
|---|---|---|---|---|
| compute | 58, 67, 75 | 0, 2, 28 | 34, 136, 154 | 26, 65, 77 |
| lenders | 66, 77, 90 | 4, 13, 27 | 25, 35, 92 | 34, 54, 74 |
| etcd | 7, 7, 18 | 0, 0, 2 | under 0.2 | under 0.2 |
