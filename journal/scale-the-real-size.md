# One job at the real size

**The problem.** The target is a heap of 600 GB with 48 GB local, and no job had been run at even a tenth of that. Two copies of it need ten times the memory of our largest machine.

## Test lenders

These figures are **against test lenders that regenerate predictable bytes instead of keeping them**. They show how costs grow. They are no slowdown, as there is no all-local run to compare.

| Option | |
|---|---|
| Map every slab onto the same few pages | A stale or misplaced read would return the right bytes. |
| A second lender program | It would need its own relay, credits and repair, and would test those and not ours. |
| **Replace only the memory behind a copy** | [Chosen](../crates/lender/src/storage/regenerating.rs). Each written page is checked for being an arithmetic series, and then only its first word is kept. Any other page is kept whole. |

That code is behind a Cargo feature which `make build` leaves out. `farside lend` has no option for it, and the one program that uses it refuses any cluster that is not on loopback.

`bench/real-size/run` has a tuned C program whose every word is a multiple of its own address. It fills its heap, updates an eighth, scans all, probes at random, and checks all that it reads.
The busiest lender is killed as the update begins. One run each, with 8% local, and no word was wrong:

| Heap, as one object | Threads, lenders | Fill | Update, during repair | Scan | Probe | Repair | Start | Exit | Page tables | Peak of cap | Longest stall |
|---|---|---|---|---|---|---|---|---|---|---|---|
| | | ms/GB | ms/GB | ms/GB | ms/GB | | s | s | MB | GB | ms |
| 20 GB, before the mend below | 4, 4 | 209 | 135 | 98 | 32 | 11 GB in 3.1 s | 0.03 | 0.02 | 13 | 1.52 of 1.6 | **1,103** |
| 80 GB, before | 4, 4 | 252 | 153 | 74 | 24 | 57 GB in 12 s | 0.03 | 0.05 | 22 | 6.30 of 6.4 | **2,617** |
| 80 GB | 4, 4 | 277 | 133 | 161 | 4 | 56 GB in 19 s | 0.03 | 0.04 | 14 | 6.30 of 6.4 | 41 |
| 300 GB | 4, 4 | 162 | 97 | 73 | 4 | 156 GB in 29 s | 0.02 | 0.12 | 50 | 23.81 of 24 | 29 |
| **600 GB** | 16, 12 | 188 | 60 | 87 | 11 | 124 GB in 19 s | 0.02 | 0.34 | 108 | 47.69 of 48 | **324** |

The first four rows are from a quiet machine of 8 cores. The last took 208 s on 8 cores of a busy machine, at low priority, with its 16 threads and 12 lenders sharing them. Its stall misses the mark of 250 ms; that may be
the machine, but it was not run again on a quiet one. From 256 GiB on, slabs have 1 GiB.

**The stall after a kill grew with the heap.** A large object is striped over 256 slabs or more, so a sweep writes to every lost slab at once. Only eight
[took writes during their repair](store-writes-during-repair.md), and the earlier measurement had three slabs. Now all do. For one object, nothing else grows faster than the heap.

### Heaps of many blocks

These are worse. At 20 GB, blocks of 1 MiB and of 16 KiB took 11 and 13 s in all, against 10 for one object. But **neither run of 600 GB had ended when it was cut off,** after 335 s on the same busy cores.

| Blocks | Heap | Allocate | Fill | Repair | Scan | Probe |
|---|---|---|---|---|---|---|
| 4 MiB, each an object with a slab of its own | 600 GB | 28 s | 131 s | 100 GB in **79 s** | **over 140 s** | |
| the same, with 2% local, on 32 busy cores | 150 GB | 11 s | 15 s | 25 GB in 4.7 s | **over 20 s** | |
| the same, after both mends | 150 GB | 10 s | 23 s | 25 GB in 4.7 s | 9.9 s | **over 30 s** |
| 16 KiB | 600 GB | 24 s | **273 s** | 121 GB in 17 s | | |

- **Every bid for a pin weighed and sorted all the pins,** under one lock, and a scan bids for each object that it comes to. Beyond 256 pins, such bids now get a sixteenth of the time.
- **The end of every pull planned all the waiting slabs again,** 24,000 of them at 600 GB. A pass now takes [256](../crates/store/src/protocol/coordinator/backlog.rs). At 150 GB that made no difference
  that we could measure, and 600 GB was not run again, so the gain is not shown.

Those were not the causes. At 1229e506 the scan of blocks of 4 MiB did not end within 80 s even at 20 GB. Later runs had 4 threads and 8 test lenders on 5 cores of a busy machine, with 4% local at 20 GB and 1.5% at 600; one run each.

| Cause | Cure | By itself |
|---|---|---|
| A sweep's bytes were all counted for its first object, which then seemed to be swept again and again, and was pinned. And a gather pinned each object that it met, for one word | An object is counted its own size at most. Loops that could use buffers pin no more once they have fetched all the room without using it | Together with the next, 20 GB end in 12-15 s. They were not timed apart |
| Each block was an object, with a slab and a round trip | Beyond 4,096 objects, a planned site's blocks are runs of its arena | 600 GB are allocated in 2 s, and 152 GB repaired in 24 s |
| Each poll compared every claim with every pin | Ask in turns | It was 47% of a probe's time at 40 GB. Not timed again |
| A site's arena ended at 128 GiB. Beyond it threads had no lines of their own, and each moved the others' blocks | The two costliest sites have 1 TiB | Blocks of 16 KiB had written 1,878 GB for 1,350 |

| Blocks | Heap | Fill, ms/GB | Update | Scan | Probe |
|---|---|---|---|---|---|
| 4 MiB | 20 GB | 282 | 94 | 255 | 34 |
| | 600 GB, before the third cure | 316 | 70 | 199 | **Cut off at over 110** |
| 16 KiB | 20 GB | 404 | 103 | 512 | 12 |
| | 600 GB, before the fourth, and beside builds | **824** | **250** | Cut off | |

### Both sizes of block, to the end

No further mend was needed: a run takes 23 to 28 minutes of processor time, and the earlier ones had been cut off. These had 4% local, 4 threads and 8 test lenders, on five cores that were also building, so they are compared by processor time.
One run each, and no word was wrong. All are from 168598a5, the last with [the changes for overload](store-overload.md).

| Blocks | Heap | The job's processor time, ms/GB: fill | Update and repair | Scan | Probe | In all | The lenders' in all | Read, for each byte | Written | Longest stall, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 MiB | 20 GB | 530 | 125 | 455 | 50 | 1,200 | 1,180 | 1.15 | 2.25 | 38 |
| | **600 GB** | 480 | 150 | 510 | 49 | 1,200 | 1,310 | 1.17 | 2.25 | not known |
| 16 KiB | 20 GB | 705 | 140 | 575 | 15 | 1,460 | 1,290 | 1.15 | 2.25 | 72 |
| | **600 GB** | 680 | 105 | 570 | **30** | 1,420 | 1,390 | 1.14 | 2.26 | 199 |

A byte costs at most 1.1 times what it does at 20 GB, against a mark of 1.5. Two small phases of the small blocks do grow: the probe doubles, and freeing goes from 5 to 23 ms/GB. Together they are 4% of the job's time, and were not looked into.
The killed lender's 151 GB were repaired in 48 s. We stopped the job with large blocks twice, to make room for another load, so its longest stall says nothing.

## The core jobs at the largest size that real lenders hold

32 GiB with 2,621 MiB local, 16 threads on 16 cores, and 16 lenders of 5.5 GiB on the other 16, which is most of a machine of 125 GiB. One run each, on one cluster, shortly before 0f3a38b.
The all-local runs had huge pages, and were not also tried without. All outputs were right.

| | All-local | Far | Slowdown | Read | Written | Peak | Longest stall |
|---|---|---|---|---|---|---|---|
| `join` | 16.0 s | 23.2 s | 1.44x | 80 GB | 68 GB | 2,542 MiB | 57 ms |
| `rollup` | 12.4 s | 13.3 s | 1.07x | 114 GB | 74 GB | 412 MiB | 16 ms |
| `pagerank` | 14.8 s | 23.5 s | **1.58x** | 173 GB | 135 GB | 2,540 MiB | 49 ms |

The bytes are eight times those at 4 GiB, within 8%. Nearly all of `pagerank`'s loss is in building its graph: 10.5 s against 3.0.
The all-local `rollup` came second in a row without its memory being warmed again, so its 1.07x may flatter.
