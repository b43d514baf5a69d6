# Hundreds of gigabytes of real bytes

**The question.** One machine's lenders hold only 32 GiB of heap, so [the runs at 600 GB](scale-the-real-size.md) used lenders that regenerate their bytes. Does a job with 300 GB of real bytes stay right,
and keep its pace, on a machine that really lacks the memory, while one lender is destroyed and another is cut off?

**The smallest cluster.** Machines have 8 cores and 32 GiB, of which a lender can give 29. Two copies need 20 of them, the two failures two more, and the room for repair one. The job has one more, with 24 GB local.
The job is [`ledger.c`](../bench/real-size/ledger.c), tuned at 1.6 GB. Its rate is to be compared with bare sockets' between the same machines.

## The answer

It stays right, and keeps the pace of the network. One run, with the runtime of 7ebd0b34 plus [child processes](a-tree-of-processes.md): 302 GB, 8 threads, 23 lenders. All 37,748,736,000 words were right, and the updates added up.
The machines were virtual, with EPYC cores. Their traffic went through tunnels that use those cores, with round trips of 2 ms or more, so the rates say nothing of a real network's.

| Phase | Seconds | GB/s | Bare sockets, GB/s |
|---|---|---|---|
| Fill, with one lender destroyed after 150 s | 367 | 0.82 | 1.04, 1.09 |
| 18 million skewed reads | 1.0 | | |
| As many updates | 3.4 | | |
| Scan, with another cut off after 208 s | 472 | 0.64 | 0.56, 0.58 |

Bare sockets are two runs of `iperf3` for 4 s, with one stream to each lender at once. They make one copy, where Farside's lenders also relay a second. The scan's eight threads had more streams.

| Failure | Copies lost | Repair | The job's rate meanwhile |
|---|---|---|---|
| Destroyed, with two fifths of the heap written | 27 GB | 24 s | 0.8 GB/s |
| Cut off | 27 GB | 107 s | 0.67 GB/s |

The longest stall was 0.74 s before the first failure and 0.96 s before the second. Neither raised it, and it ended at 1.05 s. So this network is too uneven to test the mark of 250 ms.

**What it also showed.** The job's peak was 251 MB of its 24 GB. A loop that fills a heap sends all of it, and keeps none for the next sweep, so 8% of the scan's bytes crossed needlessly.
The draws were so skewed that they fetched only about 0.3 GB. Lenders were 90% full before the failures.
