# Writes travel packed; a partition's large groups were taken back

**The problem.** With 16 threads Farside wrote 6.4 GB/s, where bare sockets write 10.7 on the same machine. On a link of 25 Gbit/s the bytes alone set the pace.
The marks were 1.3 s for `rollup`'s generating and 4 s for `pagerank`'s build. **Both are missed.** [The next steps](sections-held-blocks.md) came closer.

All figures are for 16 GiB, 16 threads, 16 lenders and 8% local, on virtual machines of 32 EPYC cores without AVX-512, unless it says otherwise. *Core-seconds* are summed over 16 cores, by `perf`.

## The roofline, and where the time goes

| Phase | Floor | Why | Before |
|---|---|---|---|
| `rollup` generates, loopback | 1.3 s | Bare sockets cost the lenders 1.2 core-seconds a GB, for 17.2 GB | 2.6 s |
| The same at 25 Gbit/s | 5.5 s; packed, about 2.9 | The link | 5.6 s |
| `pagerank` builds, loopback | 2.9 s; with bare sockets' costs, about 4.6 | The program's own loops take 47 core-seconds, and sockets 0.24-0.5 a GB | 8.3 s |

**`rollup`: no code is slow; the lenders are half idle.** They work for about 20 of their 41 core-seconds, which is what bare sockets take: 5.0 receiving, 3.2 relaying, 2.4 storing, 1.3 on checksums, and the rest in TCP.
They sleep for 9.4 and poll for the rest, evenly from start to end. The job sleeps for 17 of its 41. A thread writes a whole 2 MiB line to one pair of lenders, so 16 threads meet at random on 8 pairs,
and a queueing model gives 63% busy. The bare sockets have one thread for each lender. So the mark needs every lender busy all the time, or fewer copies.

**`pagerank`: the job's cores are the limit.** With both changes they are busy for about 100 of 118 core-seconds. The partition's loop takes 25, half of it (on another machine) at the store into a block, although it prefetches:
1,024 blocks of 16 KiB for each thread are far more than the caches hold. The loop that fills the lists takes 17, socket copies 8, checksums 4, codecs 6, fingerprints 2.

## What each change gains

**Each time is a single run,** cut short after its phase, so its answer was not checked. Runs marked * shared a host whose own cores were short.

| Seconds | Before | Packing alone | Window and groups alone | Both |
|---|---|---|---|---|
| `rollup` generates, 25 Gbit/s and 100 µs | 5.58* | **2.89** \* | | |
| `rollup` generates, loopback | 2.58; 4.43* | 2.69* | 2.65 (3 MiB a thread); 3.73* (8 MiB) | 3.11* (8 MiB) |
| `pagerank` builds, loopback | 8.31; 10.2* | | 7.68; 11.3* | **7.36**; 8.33* |

So packing reaches the slow link's floor, and **no gain has been shown for `rollup` on loopback.** These runs had 8 MiB of a partition in flight, where the product has 5.
With one thread and four lenders, `pagerank` makes 14,700 sends instead of 23,000.

The cost elsewhere was timed only on a crowded machine with AVX-512, at 1-2 GiB with three lenders. Four threads were not timed.

| Seconds, the range of 3 or 4 runs | Before | Both |
|---|---|---|
| One thread: `rollup` generates | 0.79-1.05 | 0.82-1.09 |
| One thread: `pagerank` builds 1,400 MiB | 3.2-4.0 | 2.7-3.5 |
| The same for 1,024 MiB; and two more runs later, with equal answers and bytes | 3.6-4.5; 4.0 | **4.8-6.1**; 3.4-4.1 |
| Two threads, TLS: `rollup` generates | 1.64-1.86 | **0.95-1.22** |
| Two threads, TLS: `pagerank` builds | 2.3-3.2 | 2.3-3.3 |

## Packed writes

A range of a page or more goes as the [blocks that replies use](store-packed-replies.md), if that saves an eighth and the thread has [time to spare](../crates/governor/src/allowance.rs). A relay passes the blocks on, and each lender unpacks them.

- **The job measures first, and then packs.** That costs 0.06 core-seconds a GB more than one pass. But the header then has the frame's length, a packed frame is always shorter than the plain one, and so no bound on a lender's buffers changes.
  Data that does not shrink goes as before, with no copy.
- **A link keeps no blocks.** If its socket takes only a part, it packs those pages again. Keeping them would have needed a buffer for each connection, outside the budget.
- **The checksum is that of the unpacked bytes,** and is checked before any is applied. So a fault in a codec breaks a connection and changes nothing.
- **A first version unpacked twice,** once to check and once to store. That took the lenders 13 core-seconds with its zeroing, more than the 6.5 that they saved in copies, and `rollup` generated in 2.92 s against 2.58.
  A write of up to 256 KiB is now unpacked once, without zeroing: 4.9. Longer ones are still unpacked twice, as holding the result between turns would let a short frame tie up 2 MiB.
- A lender cannot refuse blocks, so it can now unpack without AVX2. With AVX-512, dropping and restoring zeros is one instruction for 64 bytes.
- Packed replies were summed page by page, which is too short for the fast checksum. That took 3.9 of `pagerank`'s core-seconds, beside 3.8 for all else; now all take 5.3.

## Groups

**Taken back:** [they broke the budget](bugs/partition-exceeds-budget-when-lenders-go.md). The code is in commit 94a373e8, and the figures for *both* above describe it, not the product.
A sound form must set its window aside before the budget first fills. Groups within the narrow window were not tried.

A partition queued each 16 KiB block as it closed, and the next read of the loop's input sent it, nearly alone. Blocks are now held back until 4 MiB have closed. A held block is like an open one: claimed, and drained in order at a release.

Such a group does not fit the job's window for writes, which gave each of 16 threads 0.7 MiB. So drains have a wider one, of an eighth of the budget. What they use of it is taken out of the budget, and none begins there while the budget is in debt.

## Wrong guesses, and what is not built

| | |
|---|---|
| A deeper window would keep the lenders busy, and so be faster | They are busier, but each byte costs more, probably because the sockets outgrow the cache. With 3 MiB a thread `rollup` took 2.65 s, against 2.58 |
| Longer turns on lenders; no credits | 2.83 and 2.75 s, against 2.74. One run each |
| The start of the job hides a fixed half second | The timeline shows under 0.2 s |
| Keeping lines packed on lenders and in repairs | Not built. It would save their unpacking and half their storing, about 6 of 23 core-seconds, but every gather, scan and small write would have to know of packed pages |
| Lending pages to the socket | Not built. It saves the job's copy, which is 3.6 of 41 core-seconds, while the job sleeps for 17. Packing already halves that copy |
| Lenders' loops for words that are scattered into columns | Not built |
| **Next:** a line over several pairs, or a write that goes to any idle pair | The model gives 86% busy with no deeper window. Nothing else here attacks the idle half |

The switches and the script for these runs are in commit 3966d93d.

## Checks

`lender/tests/by_hand/packed.rs` sends packed writes by hand: damaged, cut short, and at odds with their headers. `store/tests/faults/packing.rs` sends overlapping writes of all sizes, with pages that do and do not shrink, through small sockets,
relays and TLS, while lenders die and frames are damaged. The outside checker's `compressible-cells` sees on the wire that writes shrink before it begins its faults.
The simulator has no bytes, and what lenders hold is unchanged, so it has nothing new to model.

## Attempts to break it

By an engineer who did not write it. There was no wrong answer and no loss.

- **Bytes that change while they are packed** would put a link out of step. A trial build packed whenever data shrank, summed every write again at its reply, and aborted on a difference.
  It never did: in `compressible-cells`, in `heap_fuzz`, or in `pagerank` under TLS while lenders were killed, paused, cut off and hung up on. The writes of whole lines, snapshots and drains were also read for this.
- **The budget.** Cuts at random moments left at most 26 MiB in the sockets, and stayed under the cap. It took a cut just before the threads began, by proxies whose sockets drop packets instead of taking them in.
- **Planted faults.** A link that forgets how much of a block it has sent makes both tests of packed writes in `faults/packing.rs` hang. A fence in the middle of a long packed write had no test of its own, and has one now.
- Not tried: a link with a limit on its bandwidth under a whole job, and a processor without AVX2.
