# Two questions for separate machines

One machine's lenders hold about 40 GiB of heap, and its repairs cross no network. So two questions were put to virtual machines, once, with the runtime of 0c93a12f.

| Question | Answer |
|---|---|
| Are `join` and `pagerank` right at 300 GB with 8% local, while a rack is destroyed? | Yes |
| Are their costs for each gigabyte within 20% of those at 16 GiB? | Their bytes are. `join`'s sends and both jobs' processor time are **not** |
| Do writers stall for at most 1 s while a lender of tens of gigabytes is repaired? | **No.** A sweep stalled for 2.1 and 2.8 s, and a scatter beside a rack's loss for 11.9 s |

Each machine had 8 EPYC cores and 32 GiB, of which a lender gave 29. TLS was off. The traffic went through tunnels that use those cores, with round trips of 2 ms or more,
and the processors may have differed by a factor of two. So the seconds say nothing of a real network's. Every figure is from one run.

## The core jobs at 300 GB

**The smallest cluster.** [The rule](../docs/jobs/sizing.md#lenders-memory) wants 2.1 times 280 GiB and the largest rack, which is 24 lenders in eight racks of three. Each job had such a cluster, so that both ran at once.
They were tuned at `--mb 1638` with seed 0, and ran with `--mb 286000 --threads 8 --seed 1` and 22,880 MiB local.

**What they were compared with.** No machine holds the stock build's heap. The plan was to compare with a run without a fault, which would have missed any error that comes from the size alone, such as an offset that overflows.
Instead [`expected.c`](../bench/fleet/expected.c) draws each row from the seed when it needs it, and so computes the same results in 5 and 19 GB, without Farside. That took 2 and 33 minutes on 8 cores.
It prints what the stock builds do at 300 MiB, 1 GiB and 4 GiB. At 300 GB both jobs' outputs were the same as its own, byte for byte: the ten best, and a 64-bit digest of all 560 million customers' revenues or all 1.15 billion ranks.
That covers every byte on which a result depends, but for a collision. It does not cover data that is never read again, such as an order without line items.

| | The rack was destroyed | Copies lost | Two copies again after | Longest stall before; in all | Whole run | Peak, MiB |
|---|---|---|---|---|---|---|
| `join` | early in the probe, which hardly writes | 65 GiB | 41 s | 0.96 s; 0.96 s | 2,957 s | 22,766 |
| `pagerank` | in its second partition, which rewrites 148 GB | 68 GiB | 99 s | 3.1 s; **11.9 s** | 3,850 s | 22,771 |

`join` read 0.24 GB/s over its whole run, and `pagerank` 0.40. Bare sockets from all lenders at once gave 0.44-0.49 GB/s, and to them 0.63-0.80: `iperf3` for 5 s, with one and with four streams for each lender.
So `pagerank` ran at about the network's pace, and `join`'s probe did not: a third of its machine was idle.

### For each GiB of heap

| | Heap | Lenders | GiB read | GiB written | Sends | The job's processor seconds |
|---|---|---|---|---|---|---|
| `join` | 4 GiB | 3 | 2.30 | 2.05 | 98,000 | 36 |
| | 16 GiB | 21 | 2.27 | 2.03 | 54,000 | 25 |
| | 279 GiB | 24, then 21 | 2.34 | 2.03 | **104,000** | **35** |
| `pagerank` | 4 GiB | 3 | 5.63 | 4.25 | 26,000 | 35 |
| | 16 GiB | 21 | 4.87 | 3.56 | 14,000 | 26 |
| | 279 GiB | 24, then 21 | 5.11 | 3.91 | 14,000 | **47** |

All ran on `join`'s machine but the last, whose host took up to a fifth of its cores' time. So that row's seconds cannot be compared closely. Neither excess was traced. What the figures show:

- `join`'s index has 47 GB, so it cannot stay on the few lenders that its plan names, and a round of the probe has more lenders to ask.
- The governor ran `join`'s probe in the general tier for 125 s, more slowly than by its plan. It ran one of `pagerank`'s ten iterations by paging, in 266 s against 174.
- Three times `pagerank` took a living lender for lost, and each answered again.

## Writers during one lender's repair

[`rewriter.c`](../bench/fleet/rewriter.c) checks and rewrites every word in sweeps, and times each 4 MiB by its own clock. Bare sockets gave 0.43-0.45 GB/s in, and 0.61-0.65 out.

| Threads, heap, lenders | Copies lost | Two copies again after | Longest piece outside the repair | In its first 7 s | In all of it |
|---|---|---|---|---|---|
| 8, 50 GiB, 5 | 20 GiB | 58 s | 1.4 s | 1.5 s | 2.8 s |
| 1, 36 GiB, 4 | 18 GiB | 54 s | 0.8 s | 0.6 s | 2.1 s |

No word was wrong in the first run. The second was ended after the repair, and so gave no verdict.

This network stalls for about the mark without any fault, so it cannot show that a sweep would meet it elsewhere. The loss itself added nothing that stands out.
The longest stalls came 20-25 s later. In both runs a pull had timed out by then, between the same two healthy lenders, and the job carried that slab over its own full link. In the first, it also took a living lender for lost just then.
Carrying also kept `pagerank`'s last 4 GiB at one copy for 45 s, after 94% had been repaired in 33. A second try of the pull might have been quicker. Why the pulls timed out is not known.

**The scatter misses the mark by design,** and [is an open bug](bugs/scattered-writes-wait-for-the-whole-repair.md): it waits for all the lost slabs of its array at once.

## Wrong guesses

- That the stall depends only on the size of a slab. That holds for a sweep alone.
- That `join` would not end in time: its first minutes promised two hours, as the governor was then trying the general tier.

## On one machine

The same counts at 79026bdb, with 8 threads and 24 lenders on eight shared cores, and the same plans at both sizes. All outputs were right. 40 GiB did not fit beside the machine's other work, nor did 24.

| For each GiB, at 4 GiB → at 16 GiB | GiB read | GiB written | Sends | The job's processor seconds | The lenders' |
|---|---|---|---|---|---|
| `join` | 2.30 → 2.28 | 2.04 → 2.04 | 226,000 → 91,000 | 16.6 → 12.7 | 9.5 → 6.7 |
| `rollup` | 1.72 → 1.64 | 2.17 → 2.17 | 29,000 → 25,000 | 6.0 → 5.1 | 4.1 → 3.7 |
| `pagerank` | 5.28 → 4.92 | 4.26 → 3.64 | 23,000 → 15,000 | 13.6 → 13.0 | 6.6 → 5.7 |

Nothing grows. The bytes are flat within 20%, but the sends of `join` and `pagerank`, and `join`'s processor time, fall by more than that.

`bench/fleet/rack-loss join --mb 768 --lenders 8`, on crowded cores, lost two lenders of eight at once. The job was right, and its longest stall was 0.19 s.
That script builds and tunes its job, and the machines above had no compiler, so there the jobs were started by hand.
