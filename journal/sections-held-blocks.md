# Blocks leave by the pair of lenders; zeros are dropped by the word

**The problem.** [Packed writes](store-packed-writes.md) left `rollup` generating in 2.6 s and `pagerank` building in 8.3-9.0, where the marks are 1.3 and 4. **Both are still missed:** they now take 1.7 and 7.2 s.

Figures are for 16 GiB, 16 threads, 16 lenders and 8% local, on virtual machines of 32 Zen 3 processors. Each is one run, cut short after its phase.

## Each change by itself

| Seconds | `rollup` generates | `pagerank` builds |
|---|---|---|
| Before, on other such machines | 2.6; 3.2 under `perf`; and 2.05, 2.14, 2.13 | 8.3; and 9.09, 9.07, 8.54 |
| **Zeros by the word** | 2.24 | 9.04 |
| **Then blocks wait until 256 KiB go to one pair** | 2.17, 2.13 | **7.41**; lenders' time 106 → 84 s |
| Then 2 MiB wait, and pairs take turns; 4 MiB | 2.03; 2.09 | |
| Or 4 MiB wait, and the least busy pair goes first | 1.94 | |
| **As built: up to 2 MiB wait, and only for a busy pair** | 2.07 on a disturbed host, **1.77** | 7.29 |
| With [disjoint pairs](store-one-placer.md), and no zeroing in the frame codec | 2.28 on a disturbed host, 1.70, 1.74 | 7.20, with the wider window below |

- **Zero suppression** took a bit for each byte, and a shuffle for every 8. It now takes a bit for each 32-bit word, and a permutation for every 32 bytes. By calculation `rollup`'s records shrink as much as before.
  The codecs fell from 6.0 to 3.6 core-seconds in the job, and from 5.6 to 3.6 on lenders. Data whose zeros are single bytes, such as UTF-16 text, shrinks less. Processors with AVX-512 lose their own loops; that was not timed.
  The two codecs were never timed on one machine, and the first row varies by more than the gain. So no gain in seconds is shown for this change.
- **Held blocks** stay open, so no order among stores changes. Unlike [the earlier groups](bugs/partition-exceeds-budget-when-lenders-go.md) they need no wider window, since one send is no larger than one large block.
  A record that straddles two blocks used to send the first at once. Its end is now moved to the second, so rows of 12 or 24 bytes are held too.

## The roofline

| Phase | Takes | All-local | Busy, of 16 cores: job, lenders | Floor at those costs | Floor with bare sockets' costs |
|---|---|---|---|---|---|
| `rollup` generates | 1.7 s | 0.5 | 20, 24 core-seconds; about 15 and 19 without polling | 1.2 s | 1.3 s |
| `join` generates | 1.7 s | 0.85 | 23, 20 | 1.4 s | 1.2 s |
| `pagerank` generates | 1.25 s | 0.88 | 18, 17 | 1.1 s | 0.95 s |
| `pagerank` builds | 7.2 s | 1.8-3.0 | 101, 78 | 6.3 s | 4.1 s |

The build's 115 core-seconds: the program's loops 46, waiting 21, sockets 20, requests and blocks 12, checksums 5, codecs 5, and 2 each for mapping, copying and fingerprints.
The same loops take 37 all-local. No single part is large any more.

## What failed, and wrong guesses

| | |
|---|---|
| Software write-combining, with non-temporal stores, would make the partition's loop three times as fast | In a model with 16 threads, storing straight into the blocks takes 7.9 ns an edge, and stages of 64, 128 and 256 bytes take 8.2, 7.6 and 7.4. On Zen 5 with 4 threads: 3.3, against 4.2, 3.7 and 3.5. Not built |
| A wider window, set aside from the start | With 2.4 times the window `rollup` generated in 1.65 and 1.72 s against 1.70 and 1.74, and `join` generated and built in 3.42 and 3.20 against 3.49 and 3.35. It cost 2.5% of the budget. Committed, and taken back |
| Lenders take 512 KiB at a time, in turns of 768 KiB | `rollup` 2.08 s against 2.13-2.17; `pagerank` 7.53 against 7.41 |
| Packing cannot pay on loopback | Without it `rollup` takes 2.88 s against 2.15, and `pagerank` 7.75 against 7.41 |
| Sleeping is what costs | With neither side ever sleeping, `rollup` took 2.07 s against 2.08 |
| Tiles fetch too little ahead in the fill loop | With four lines ahead, and after jumps too, they stalled for 15.6 thread-seconds against 13.9 |
| Fresh memory, start and exit | Mapping and zeroing are 2 of the build's 115 core-seconds, less than all-local pays. An exit takes 0.1-0.3 s, against 0.03-0.3 |

## Not built

- **Lending pages to sockets** would save at most the job's 3.6 core-seconds of copying in the build, and some of the lenders' 8.
- **Keeping lines packed on lenders** would save about 5 of their 24 in `rollup`'s generating, which is what that phase still lacks.
- The partition's loop has 52 instructions again, not [33](sections-partitions.md): now that type-based aliasing is dropped, a store to a cursor may change any captured variable. A strip could test that once.

The switches for these runs are in commits 56355628 (with the model), 3890208f and 6d034191; the wider window is 3303344c.
The cost with one or four threads, and under TLS, has not been timed on a quiet machine.

## Attempts to break it

Nothing broke. [`relay_race.cpp`](../tests/programs/relay_race.cpp) appends to a new block and unlocks. Another thread at once reads, overwrites, sorts, syncs, grows or frees it, or gives it to a system call or a forked child.
Its [runs](paging-by-the-run.md#attempts-to-break-the-second-steps) had lenders paused, cut off and killed. When we took the first reader's wait out, a variant that renews its block at every third step gave wrong answers in both of its runs; the committed form missed that in its one.

64 threads that append short pieces to a new object, just as all 8 lenders are cut off, peaked at 121 of 128 MiB and at 60 of 64.
The codec was read, and its properties held for 10,000 cases each. Two of the runs had links of 60 MiB/s, but we did not confirm that they packed, nor that any run kept fields or ran a twin over bytes in flight.
