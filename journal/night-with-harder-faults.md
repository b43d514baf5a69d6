# The night on 163 machines again, with harder faults

## The questions

One machine cannot answer these: its lenders share one link and 32 cores, and it holds a fifth of the data.
[The first night](night-on-163-machines.md) had the same machines, so the two can be compared.

1. Where does the time go after the work on speed, with one lender killed?
2. Is a lender's 10 GiB repaired within twice what its partners' links allow, where it took 17 s? Does a writer stall for at most 1 s, where it was up to 10.5?
3. Are all answers right, and do all jobs go on, through the first night's faults and four that it did not try: a rack's loss in a cluster that is over 90% full,
   a hot key during a repair, jobs on both sides of a partition, and a rolling restart of all lenders under load?

## The runs

Commit 149d11f2, one run of each of four kinds. Forty tuned core jobs of 15 GB with 8% local, on 4 cores each; 120 lenders of 10.5 GiB on 3 cores, in racks of five; three members of etcd; TLS and every other default.
Each output was compared with the stock build's on the same machine. **All 150 runs ended with 0, and were right.** So did ten skewed joins, which check every row. With the start, that took 28 minutes, and 253 core-hours.

**This is not the user's network.** Round trips took 2 ms or more, and bare sockets gave a job's machine a median of 0.22 to 0.31 GB/s each way. Tunnels used the machines' own cores, and hosts took up to half of some machines' time. So the seconds say nothing of the 1.5x.

## Where the time went

Four threads a job. The busiest lender was killed after 52 s. Figures are medians over a job's 13 or 14 machines, unless they say otherwise.

| Seconds | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| All-local | 53 | 32 | 49 |
| GB received, and sent | 35, 19 | 10, 12 | 52, 18 |
| The limit: those bytes at that machine's rates on bare sockets | 227 | 78 | 316 |
| **Took: half, 90%, the last** | **208, 264, 279** | **129, 171, 172** | **217, 236, 264** |
| The same on the first night | 230, 281, 305 | 118, 159, 162 | 207, 295, 394 |
| Over the limit | 0.9x | 1.7x | 0.7x |
| Generating ended | 31, 48, 48 | 40, 52, 62 | 31, 43, 44 |
| Building ended | 53, 74, 77 | | 117, 138, 147 |
| Rounds | 144,000 | 92,000 | 78,000 |
| The four threads waited, in all | 615 | 431 | 645 |
| A thread's wait, slowest 1% | 55 ms | 42 ms | 42 ms |

The limit adds receiving to sending, as on the first night. Its rates are from 5 s of three plain streams in Python, on all forty machines at once. **Two jobs beat it, so it is no true bound:** the two ways overlap in part, or those streams were too few.

| Share of the cores, until 90% had finished | `join` | `rollup` | `pagerank` | Lenders, first 100 s |
|---|---|---|---|---|
| The job or lender: user | 16% | 13% | 18% | 4% |
| The same: kernel | 12% | 13% | 11% | 3% |
| All else, mostly the tunnel | 24% | 18% | 28% | 24% |
| Taken by the host | 13% | 11% | 10% | 11% |
| Idle | 33% | 43% | 32% | 56% |

No machine waited for a disk. The typical wait was not measured, as `--stats` lacks it.

- **The work on speed does not show here.** `join` makes a quarter fewer rounds, but the bytes are the same, and these machines were up to two fifths slower all-local than the first night's. The times differ by less than that.
- **The jobs mostly waited,** for three quarters of their threads' time or more.
- **The last were on slow machines.** Each job's time follows its host's share (correlations of 0.81 to 0.85). The last of each lost 35%, 43% and 20%.

## Faults

| Fault | What followed | The first night |
|---|---|---|
| A lender is killed, at 86% full | **Repaired in 10 s;** three quarters of it in 5. Half of the jobs that had copies there took under 2 s. Longest stalls of 0.4 to 4.9 s, 0.8 at the median; 11 of 40 over 1 s | 17 s; up to 4.2 s |
| A rack is killed at 89% full, which leaves 95%. Later another is cut off for 30 s, a lender is paused, and one loses power. 16 threads | The rack's 41 GiB were repaired in 24 s; nine tenths in 8. **Longest stalls of 1.1 to 9.9 s,** 3.3 at the median | 19 s; 1 to 10.5 s, and 4.7 |
| **A rack is killed at 91% full,** which leaves 96% | Its 44 GiB were repaired in 12 s. No allocation was refused | Not tried |
| **Hot keys during that repair,** in ten further jobs | Longest stalls of 0.5 to 1.5 s. A step of 3 million probes took 2 to 8 s throughout | Not tried |
| **Half of the lenders and jobs are parted from the rest** for 30 s | All went on within 7 s of its end. Four jobs on the side without etcd's majority stood still for want of witnesses, and said so. Needless copies took the cluster from 72% to 95% full, and were gone 6 s after | Not tried |
| Then 1% of packets are lost for 25 s, and etcd is cut off for 45 | No lender was taken for lost, and no job stood still | The same |
| **All 120 lenders are restarted** by SIGTERM, 1.5 s apart and without waiting, under 30 reserved jobs | Up to 15 were away at a time. Drains took 3 to 20 s, 7 at the median. No look of `status` found data with one copy. Longest stalls of 0.5 to 3.2 s | Not tried |

## What stands in the way of the marks

- **A repair's tail.** At these links' rates, eight partners could send 10 GiB in about 5 s, so 10 s is at the mark's edge; the first night's mark of about 4 s was for faster links. The last gigabyte took 3 s.
  A job's share still comes in lumps, up to 1.5 GiB on one lender, and a job whose sources are on slow hosts is last: 880 MiB took 5.3 s for one job and 9.8 for another.
- **Stalls.** [Writes now wait at home](writes-wait-at-home.md), but a loop's end and its releases still wait for them. The five jobs that stalled for over 6 s were `join`s and `rollup`s whose repairs took 5 to 18 s.
  `pagerank`, which only scatters, stalled for 2.1 s at the median there. The waits were not traced, and 16 threads on 4 cores add stalls of their own.

## What else showed

- **Living lenders were taken for lost** 12 times in the first run, for about a second each. Each repair was called off or short. Three lenders were named slow, by 15 messages; their hosts' shares were not checked.
- **Four of the 120 drains** stood still for 5 s, and said falsely that no other lender had room.
- `survives` is null whenever any slab awaits its standby. That was so in a quarter of the looks while the jobs allocated, and in 58% during the restarts. It errs on the safe side.
- Thirty reservations that were asked for at once started one after another, over 27 s.
- In the partition of 30 s, 28 jobs gave their longest stall as 15 to 17 s. Perhaps one standstill is counted as two waits; that was not traced.
