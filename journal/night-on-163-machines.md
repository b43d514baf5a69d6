# The night at full size, on 163 machines

A test from outside, at commit b145d9d3, with one run of each kind. Forty tuned core jobs of 15 GB (602 GB in all) with 8% local; 120 lenders of 10.5 GiB in racks of five; three members of etcd; TLS and every other default.
Jobs had 4 cores and lenders 3. Each job's output was compared with the stock build's, on the same machine and seed. **All 134 runs that started were right, and none passed its budget.**

**This is not the user's network.** Round trips took 2 ms or more, bare sockets gave a machine 0.2 to 0.7 GB/s, the tunnels used the machines' own cores, and the hosts took up to half of some machines' time.
So the slowdowns say nothing of the 1.5x. The faults, the tails and the waits do carry over.

## Where the time went

Four threads a job. The busiest lender was killed after 50 s. Figures are medians over a job's 13 or 14 machines, unless they say otherwise.

| Seconds | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| All-local | 48 | 24 | 35 |
| GB received, and sent | 33, 19 | 10, 12 | 52, 18 |
| The limit: those bytes at that machine's rates on bare sockets | 176 | 59 | 214 |
| **Took: half, 90%, the last** | **230, 281, 305** | **118, 159, 162** | **207, 295, 394** |
| Over the limit | 1.4x | 2.0x | 1.0x |
| Generating ended | 27, 33, 38 | 34, 40, 59 | 23, 25, 31 |
| Building ended | 46, 55, 70 | | 109, 132, 206 |
| The longest phase, and all-local | probe: 176, and 32 | lookup: 44, and 7 | ranking: 101, and 20 |
| A thread's wait, slowest 1% | 38 ms | 34 ms | 42 ms |

The limit adds receiving to sending, as the tunnels use the same cores for both. It is an estimate: the rates are from 5 s of `iperf3`, on all forty machines at once. Bytes are after packing, and one copy of each write is relayed.

| Share of the cores, over the whole run | `join` | `rollup` | `pagerank` | Lenders, first 100 s |
|---|---|---|---|---|
| The job or lender: user | 17% | 14% | 19% | 5% |
| The same: kernel | 13% | 14% | 11% | 4% |
| All else, mostly the tunnel | 25% | 19% | 32% | 25% |
| Taken by the host | 9% | 9% | 7% | 7% |
| Idle | 35% | 41% | 30% | 58% |

No machine waited for a disk.

- **Jobs mostly waited for round trips.** `join` made 193,000 rounds, and its threads waited for 712 of their 920 seconds. `rollup`'s lookup took 44 s with 4 threads, and 26 s with 16 on the same cores. So what is in flight does not grow with the round trip.
- **The last were on slow machines.** `pagerank`'s time follows its host's share (correlation 0.98; the last lost 48%), and `join`'s mostly (0.78). `rollup`'s tail is not explained (0.47).
- **Not measured:** the typical wait, which `--stats` lacks; and the shares up to the 90% alone.

## Faults

| Fault, under forty jobs | What followed |
|---|---|
| A lender is killed: 10 GiB | **Repaired in 17 s,** mostly from one source. Three pulls timed out. Longest stall 4.2 s |
| A rack is killed: 44 GiB | Repaired in 19 s |
| A rack is cut off for 30 s, and later a lender is paused and another loses power; 16 threads | **Longest stalls of 1 to 10.5 s,** 4.7 at the median. The mark is 1 s |
| None | A living lender was taken for lost once in the first run. In the second it was eight times, mostly lenders whose hosts took their cores |
| A host takes 70% of a job's cores for a while, which is when the first loop left | **Two of `rollup`'s loops left their plans for good:** 111 GB read for 24, and 410 s for about 150 |
| etcd is cut off for 45 s | Running jobs went on. Thirteen starts ended with 75, two of them as "the cluster has 1 in service" |
| All jobs are cut off for 30 s; half of the lenders for 25 s; 1% of all packets are lost | All went on, most within 3 s of the first cut's end |
| A rack is stopped by SIGTERM | Drained in 14 s. `status` called 253 GiB under-replicated meanwhile |
| None | Every job said that it was thrashing, at up to "100 times". Whole jobs took about 4 to 9 times |

Three runs and the start took 26 minutes. [The same table for a fast network](night-with-tls.md) has what this one lacks.
