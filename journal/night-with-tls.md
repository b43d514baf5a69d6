# The night with TLS: where the time goes

*The night* is a core job of 16 GiB with 16 threads and 8% local, on 120 lenders that share 16 cores, with TLS, a link of 100 Gbit/s and 20 µs, and the busiest lender killed.
The machines were quiet virtual ones of 32 Zen 3 processors. Every answer was right. [The same jobs on 163 machines](night-on-163-machines.md) have a table of their own.

## Before

4a27c57d, one run each, by `bench/phases --timeline` with `lenders=120,job-bandwidth=100Gbit/s,tls=,kill=6`. The sixteen threads stand for the machines.

| | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| All-local, s | 9.0 | 6.8 | 9.2 |
| GB read; written once | 40; 17.5 | 29; 18.6 | 87; 31 |
| The least for the link, s | 3.2 | 2.3 | 6.9 |
| The least for the job's cores | 6.6 | **3.4** | **12.8** |
| The least for the lenders' cores | **7.3** | 3.1 | 6.6 |
| **Took** | **20.4** | **11.4** | **23.2** |
| Over the limit, which is the largest of those three | 2.8x | 3.3x | 1.8x |
| A thread's wait, ms: typical; slowest 1% | 0.5; 6.3 | 0.16; 7.3 | 0.16; 6.3 |

**The limit is an estimate.** The link carries the bytes read, before packing. A byte costs the job 0.36 s/GB in [bare sockets](store-cost-of-bulk.md#the-budget-at-full-size) and 0.14 in the cipher, and a lender 0.45 and 0.14; a relayed write passes lenders three times.
The job also runs the program: 77, 31 and 146 core-seconds, the lesser of all-local's and what the far run spent in it. `join`'s lenders also miss their caches for 2.6 billion records, which takes 62.
A limit below all-local's time means that the plan moves fewer bytes than the stock loop reads. The typical waits are from a crowded machine, and from a build that reports the median.

Shares are of the sixteen cores of each side, up to the 90%. *Ours* is Farside's code without the cipher, *sockets* is sending and receiving in the kernel, and *waiting* is idle, polling or at a barrier. The rest is mapping and scheduling. Nothing used a disk.

| Phase | All-local | Half, 90%, last | Job: program | Ours | Cipher | Sockets | Waiting | Lenders: ours | Cipher | Sockets | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `join` generates | 0.67 | 2.51, 2.51, 2.51 | 33% | 14 | 3 | 11 | 36 | 29% | 10 | 21 | 37 |
| builds | 0.92 | 2.18, 2.19, 2.19 | 27 | 18 | 3 | 10 | 36 | 23 | 7 | 15 | 52 |
| probes | 7.29 | 15.48, 15.49, 15.49 | 33 | 32 | 4 | 16 | 12 | 45 | 4 | 14 | 33 |
| `rollup` generates | 0.55 | 2.76, 2.85, 2.93 | 6 | 19 | 3 | 11 | 59 | 43 | 11 | 23 | 20 |
| runs its reports | 6.2 | 8.43, 8.44, 8.44 | 14 | 29 | 3 | 11 | 38 | 44 | 4 | 13 | 36 |
| `pagerank` generates | 0.66 | 1.80, 1.89, 1.90 | 34 | 15 | 4 | 12 | 34 | 36 | 13 | 24 | 24 |
| builds | 1.67 | 10.07, 10.10, 10.11 | 22 | 26 | 5 | 10 | 31 | 33 | 8 | 20 | 36 |
| ranks | 6.71 | 10.95, 10.96, 10.97 | 69 | 13 | 3 | 6 | 7 | 15 | 4 | 11 | 68 |

**There is no long tail:** the last thread ends within 3% of the 90%, as it had as much work and waited for the same lenders. A phase of several loops hides their tails, but barriers take at most 6% of any.
Threads wait for lenders' answers; a seventh of `pagerank`'s build is page faults. So we chose to give both sides less to do.

### The kill, the fan-out and TLS

b145d9d3, one run each.

| Seconds | The night | No kill | No kill, 16 lenders | In the clear |
|---|---|---|---|---|
| `join` | 21.1 | 21.7 | 18.2 | 18.0 |
| `rollup` | 13.6 | 10.2 | 9.4 | 8.8 |
| `pagerank` | 22.4 | 21.2 | 20.9 | 18.4 |

**`join`'s 3 s are the fan-out, not the kill.** Its probe made 1.6 million sends for 1.4, and took the job 242 core-seconds for 200. In `rollup`'s 13.6 s the updates took 2.5 s longer, probably as the kill fell into one. Five later runs with a kill and the same records took 10.9 to 11.4.

## Wrong guesses

**Both sides idle for a third of each phase that writes, so a bound must be too tight.** None is. These are single runs with the new records, where unchanged runs took 9.8 to 10.6 s for `rollup` and 19.9 to 23.1 for `pagerank`. The switches were never on the main line.

| Seconds | `rollup` | Its generating | `pagerank` | Its build |
|---|---|---|---|---|
| Unchanged, three runs | 10.6, 9.8, 9.8 | 2.5, 2.3, 2.3 | 23.1, 22.5, 19.9 | 9.2, 9.2, 8.4 |
| Stripes of 16 pairs, not 8; two runs | 10.5, 10.3 | 2.5, 2.5 | 20.4, 20.7 | 8.7, 8.9 |
| Of 28 | 10.6 | 2.5 | 21.9 | 9.2 |
| Twice the window of writes | 9.9 | 2.2 | 22.9 | 9.4 |
| Twice that of prefetches, and twice the fields' rings | 10.0 | 2.4 | 21.1 | 8.8 |
| Those together, with 20 pairs | 10.3 | 2.3 | 21.2 | 9.2 |
| No balancing | 9.6 | 2.3 | 20.6 | 8.9 |
| No credits | 9.6 | 2.4 | | |
| No limit on the link | 9.6 | 2.3 | 22.4 | 9.1 |
| No packing | 11.1 | 3.1 | 22.0 | 9.5 |
| No relay | 10.5 | 2.9 | 23.1 | 9.5 |

- **Halving `join`'s sends would gain 2 s,** as each costs 30 µs. It saved 11 core-seconds in the kernel, and [nothing on the clock](sections-stragglers.md).
- **The ranking varies because its pinned array loses its huge pages.** It had them in all three runs that we looked at, which ranked in 11.1 to 11.6 s. From run to run the job's user time there goes from 133 to 176 core-seconds, and we do not know why. The host's memory is the suspect.
- **It varies with the slabs that are moved for balance,** which are 0.3 to 4.5 GB. Runs with 0.5 GB ranked in 9.7 s and in 12.6.
- **A crowded machine can give this table, if the job has the higher priority.** Others still got a third of its cores.

## What each change gains

Alternating runs on the quiet machine, in seconds. Only the first row is of one commit alone. The pages have each change by itself on small, crowded runs, in counts and processor seconds.

| Change | Job | Before | After |
|---|---|---|---|
| [Records without rustls's buffers](tls-records.md) | `join` | 22.7, 20.8, 20.5 | **24.5**, 20.0, 19.8 |
| | `rollup` | 10.9, 11.1, 10.9 | 10.6, 9.8, 9.8 |
| | `pagerank` | 22.4, 22.0, 20.8 | **23.1**, **22.5**, 19.9 |
| [Fewer sends for stragglers](sections-stragglers.md), with a gather's reply in fewer sends | `join` | 20.3, 20.2 | 19.5, 20.2 |
| | `rollup` | 9.9, 9.9 | 10.2, **14.8** |
| [Tiles in moving ranges](sweeps-in-the-night.md), with [one copy fewer on lenders](lender-processor-time.md) | `pagerank` | 24.0, 24.0, 23.3 | 22.3, 22.1, 22.5 |

That 14.8 and a later 16.6 were slow in every phase. The host reported no stolen time to speak of, and the cause is unknown.

## After

289b411d against b145d9d3, by the rules of `bench/slowdown`: three alternating rounds, each with a new seed, and the older commit first.

| Seconds | All-local | b145d9d3 | 289b411d | In the clear | The least that we wanted | 1.5x |
|---|---|---|---|---|---|---|
| `join` | 11.5, 9.3, 9.1 | 22.6, 29.1, 23.4 | **19.9, 18.7, 19.5** | 17.0, 17.3, 17.1 | 18: **missed** | 14.0 |
| `rollup` | 6.9, 5.7, 6.2 | 12.5, 14.3, 12.5 | **9.4, 9.7, 10.5** | 8.9, 8.9, 9.0 | 10: met by the median | 9.3 |
| `pagerank` | 9.6, 8.6, 9.0 | 23.9, 24.5, 25.0 | **22.9, 21.9, 22.8** | 18.7, 18.5, 20.8 | 19.5: **missed** | 13.5 |

The medians gain 16, 22 and 7%, and no ranges overlap. That flatters the changes for speed: by `bench/phases` on other such machines, the commit before them took 20.4 to 22.7, 10.9 to 11.4 and 20.8 to 23.2 s.
**Against that, only `rollup` clearly gains, and `pagerank` not at all.** `pagerank` reads 1.4% of its bytes by page faults, where it read 10%. In the clear the three jobs take what they took.

The table again, from one further run of each. The limits are as above, within 6%.

| | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| **Took,** s | 20.7 | 9.9 | 21.9 |
| Over the limit | 2.8x | 2.9x | 1.7x |
| A thread's wait, ms: typical; slowest 1% | 0.39; 7.3 | 0.08; 6.3 | 0.16; 3.7 |

| Phase | Half, 90%, last | Job: program | Ours | Cipher | Sockets | Waiting | Lenders: ours | Cipher | Sockets | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| `join` generates | 2.76, 2.77, 2.78 | 28% | 12 | 3 | 8 | 40 | 19% | 9 | 18 | 52 |
| builds | 2.07, 2.08, 2.08 | 31 | 16 | 3 | 8 | 35 | 20 | 6 | 14 | 58 |
| probes | 14.92, 14.94, 15.31 | 37 | 29 | 4 | 16 | 10 | 44 | 4 | 15 | 34 |
| `rollup` generates | 2.35, 2.40, 2.42 | 7 | 20 | 4 | 11 | 56 | 37 | 13 | 26 | 22 |
| runs its reports | 7.48, 7.50, 7.51 | 15 | 25 | 3 | 11 | 41 | 37 | 4 | 13 | 43 |
| `pagerank` generates | 1.53, 1.60, 1.63 | 39 | 14 | 5 | 12 | 29 | 29 | 14 | 27 | 28 |
| builds | 8.63, 8.64, 8.64 | 29 | 24 | 6 | 11 | 25 | 36 | 11 | 23 | 26 |
| ranks | 11.42, 11.43, 11.43 | 73 | 10 | 3 | 5 | 6 | 16 | 4 | 9 | 70 |

## What stands in the way

- **`join`: the job's processors.** The probe takes them 224 core-seconds, where all-local takes 116, so 14 s on sixteen cores. Looking ahead is 155 of the whole job's thread-seconds. A lender that completed a probe [would not remove that](sections-stragglers.md).
- **`pagerank`: the ranking's own loop,** which waits for memory. It has 73% of the job's cores for 11.4 s, which is 8.3 s where all-local's whole ranking takes 6.7. [No prefetch helps](sweeps-in-the-night.md#what-stands-in-the-way) on these processors.
  Here lenders share the job's memory and its caches, as they would not in a cluster; we did not measure how much that costs. And its build moves 60 GB through the job, which costs it 1.5 s in sockets and the cipher.
- **`rollup`: the lenders' processors while it generates,** 14 of 16. In its reports both sides wait for two fifths of the time.
- **That waiting is not explained,** here or in the other phases that write. No window, ring or stripe changed it.
- What is in flight [grows by only one batch](sections-depth-by-waits.md) with the round trip. Deeper batches cost `rollup` a tenth at 20 µs, and were taken back.

## What the bug fixes since have cost

2da7a8bb against b145d9d3, as above and with the same three seeds. All 39 runs were right. **289b411d ran on another day and another such machine, not alternately with 2da7a8bb,** so a few per cent between those two mean nothing.
b145d9d3 ran both times, and its own medians moved by -6, +3 and +2%. The later fixes to rolling restarts and to the upkeep of reservations were not timed.

| With TLS: median (range) | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| **2da7a8bb,** s | **18.7** (18.5-20.1) | **9.7** (9.4-10.5) | **22.1** (21.9-23.7) |
| b145d9d3, alternately | 22.0 (21.6-23.3) | 12.9 (12.5-13.5) | 25.0 (23.6-25.3) |
| All-local | 9.5 (8.6-9.9) | 6.5 (5.7-6.9) | 9.6 (9.0-11.1) |
| 289b411d, earlier | 19.5 (18.7-19.9) | 9.7 (9.4-10.5) | 22.8 (21.9-22.9) |
| b145d9d3, earlier | 23.4 (22.6-29.1) | 12.5 (12.5-14.3) | 24.5 (23.9-25.0) |
| **2da7a8bb,** slowdown | **2.03** (1.94-2.17) | **1.53** (1.49-1.67) | **2.28** (2.13-2.45) |
| b145d9d3, alternately | 2.35 (2.31-2.50) | 2.09 (1.83-2.28) | 2.61 (2.28-2.61) |
| 289b411d, earlier | 2.00 (1.73-2.16) | 1.69 (1.37-1.71) | 2.52 (2.40-2.53) |
| b145d9d3, earlier | 2.58 (1.96-3.12) | 2.01 (1.82-2.52) | 2.78 (2.50-2.83) |

- **With TLS the fixes cost nothing that these runs can show.** Each median lies within 289b411d's range, and the bytes read and written are the same within 1%.
  The lower slowdowns of `rollup` and `pagerank` are no gain: they come mostly from the all-local runs.
- Against b145d9d3 the medians gain 15, 25 and 12%. Each pair of runs gains, but `pagerank`'s ranges just overlap.
- **Without TLS, a cost is not ruled out.** In the night `join` took 18.3, 15.5 and 18.1 s, where it took 17.0 to 17.3, and `pagerank` 20.4, 20.4 and 19.7, where it took 18.5 to 20.8: the medians are 6 and 9% longer.
  On 16 lenders `join` took 15.0 s twice, where it took 14.1 and 14.5. The other cases are within 3%.
- In four of its ten runs `pagerank` read 2.5 to 5.1 GB by page faults, and 1.1 or 1.2 in the rest. Those four were not clearly slower, and we did not look for the cause.
