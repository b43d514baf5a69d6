# The lenders' processor time under TLS

**Problem.** In the night, `rollup` took 10.9-11.4 s with TLS against 6.8 all-local. Its lenders took 134 core-seconds, and while it generates they keep 14 of their 16 cores busy.

**The changes below take about a tenth from the lenders' time on a small, crowded setting. None has shown a gain on the night's clock.**

Unless it says otherwise: 2 GiB, 8% local, 2 threads, 20 lenders on 2 cores, TLS, 100 Gbit/s and 20 µs, on a Zen 5 whose other cores were busy. Equal runs differed by up to a half.
The night's figures are from a quiet Zen 3, which has no AVX-512.

*Side by side* means that both builds ran at once on the same cores, each with its own lenders. They then suffer the same disturbances, and processor seconds repeat to a few percent. That suits costs for each byte, but not ways of waiting.

## The roofline

A small C program measured what one core can do with 1 GiB in huge pages.

| | ns | The lenders, before |
|---|---|---|
| A line of 64 bytes, read in order | 4.5 | |
| A line of a column, with the next block prefetched in one burst | 6.3 | About 17, with its reply's buffer |
| With each line prefetched two blocks ahead; and each column's first line eight ahead | 5.5; **4.3** | |
| A line stored past the cache, in rows or in columns | 3.2-3.4 | 3-4.5 |
| A random element, prefetched 64 ahead; 128 ahead; not at all | 5.9; 5.9; 15.7 | 6.5-10 |

So stores and gathers were near the floor already, and scans were not. Among so many lenders every buffer is cold at each wake-up, so each pass over a new one costs about as much as reading the slab.

`rollup` writes 2.15 GB while it generates, which is half of that on the wire. Two copies in memory take 0.22 s, the cipher's three passes 0.5, the checksums 0.1, and bare sockets an estimated 0.6.
That is 1.4 s. The lenders take 1.7 if there are three, and 2.1-2.3 if there are twenty. The difference is wake-ups and cold buffers.

## What each change gains

Lenders' processor seconds, and the clock's where it says so.

| Change | Measure | Before | After |
|---|---|---|---|
| **No yield while a reply waits for its injected latency** | `rollup`'s context switches, thousands | 98 | 56 |
| | Its update, three alternating runs | 2.40, 2.48, 2.53 | 2.04, 2.10, 2.51 |
| | The same by the clock | 1.42, 1.45, 1.46 | 1.19, 1.22, 1.45 |
| | Its generating, in those runs | 2.68, 2.76, 3.49 | 2.61, **3.32**, 3.52 |
| **Columns are prefetched a line at a time, and odd widths have loops** | Copying in `rollup`'s group-by, one profile each | 0.52 | 0.19 |
| **A scatter into columns works out each place once** | Storing in its update, likewise | 0.37-0.49 | 0.24 |
| **A gather's pieces leave together** | Sending in its lookup, as a share of the lender's own code, likewise | 31% | 23% |
| **Bulk writes are not moved in their buffers** | `join` generates, side by side | 1.83, 1.77, 2.03 | 1.77, 1.69, 1.93 |
| | `rollup` generates, side by side | 2.06, 2.24, 2.29 | 2.10, 2.16, 2.25 |
| | `pagerank` generates and builds, side by side | 10.6, 13.9 | 10.6, 13.6 |
| **AVX-512 drops and restores zeros** | `rollup` generates, side by side | 2.24, 2.25, 4.01 | 2.24, 2.23, 3.87 |
| | The job's packing there, one profile each | 0.40 | 0.17 |
| **A stream that writes asks for whole lines** | `rollup`'s sends, thousands | 52 | 45 |
| | Its update, three alternating runs | 2.39, 2.81, 3.09 | 2.40, 2.48, 2.53 |

- The first is a cost of the emulation, which a real cluster never paid. Each reply is still held for the whole latency.
  On a crowded core a lender [used to sleep](bugs/injected-latency-crawls-on-crowded-cores.md) instead. It now spins there too, for at most twice the latency or 60 µs a reply.
- Neighbouring fields are read as one, and a width that had no loop of its own cost a call of `memcpy` for each row.
- A packed write of 256 KiB is about 130 KiB long. It outgrew the first buffer of 64 KiB, or the end of the second, and was moved.

### Together

The same job, with lenders before and after all but the last two changes. Three alternating pairs; every answer was right.

| | Lenders' seconds | The clock's |
|---|---|---|
| `rollup` | 12.0 → **15.6**, 11.0 → 9.5, 10.6 → 9.6 | 10.9 → **13.9**, 8.9 → 8.6, 10.9 → 10.0 |
| `join`, 1 GiB | 11.0 → 9.2, 8.9 → 7.7, 9.4 → 9.0 | 14.0 → 11.0, 11.0 → 9.6, 12.6 → 11.4 |
| `wide_table`, 1 GiB, which was not in view | 10.2 → 9.5, 9.9 → 9.6, 11.6 → 8.6 | 9.7 → 8.7, 8.9 → 7.7, 9.2 → 6.7 |

`card_totals` took over 40 s with either, and was cut off. No slow link, no small input and no skewed keys but `pagerank`'s were timed.

**In the night,** `rollup` took 9.8 s before the first three changes and AVX-512, and 9.9 after them, with other work landed between. Its generating took the lenders 32 core-seconds both times.
The likely reason is that only sixteen of the lenders are busy there, each with a core nearly to itself, so a yield had cost them little. That was not measured.

## Relay, or send to both

A relay encrypts what it has just decrypted. The estimate was right: that is a third of the lenders' cipher time for a write. But it is only about 8% of all their time, and the job would pay it instead, and pack twice.

| The night, one run each; core-seconds as job/lenders | Relayed | To both |
|---|---|---|
| `rollup` generates | **2.3 s**, 22/32 | 2.9 s, 40/35 |
| `pagerank` generates | **1.5 s**, 21/20 | 1.9 s, 27/17 |
| `pagerank` builds | **9.2 s**, 110/98 | 9.5 s, 123/91 |

In the small setting, generating took the job 2.9-4.0 s against 2.6-2.9, and the lenders 2.7-3.5 against 3.4-4.1. Sending only writes under 100 kB to both made a third more sends, and gained nothing that showed.
**The relay stays.** It also halves the bytes on the job's link. Both ways are still in the code, [as before](store-chain-or-fan-out.md), and `Config::relays` chooses.

## What did not pay

| Idea | Result |
|---|---|
| Lenders' heaps in huge pages | Side by side, 11.17 → 11.11 s and 10.52 → 10.48 |
| Unpacking a write twice, through 32 KiB that stay in the cache | Slower in five pairs of six, by 2-10% |
| Turns of 512 KiB for reads | 2% less, which is not worth a longer wait for demand reads |
| `SCHED_BATCH`, so that lenders do not preempt each other | An eighth fewer switches, and no less time |
| No polling after a relay's acknowledgement | No difference |
| Wider stripes, twice the window of writes, no credits | No gain in the night |
| Less upkeep | Not built. 120 idle lenders take 0.2-0.6 of a core in all, and wake 9,000 times a second, mostly for the directory's timers |

**A wrong guess** was that unpacking is bound by its instructions. With AVX-512 it takes nearly as long, as it waits for its cold buffer.

## What stands in the way

While `rollup` generates in the night, the lenders' cores spend 10% on TLS's copies, 10 unpacking, 9 on the kernel's copy, 8 storing, 12 on the cipher and 4 on checksums. No one of them is large.

- Unpacking straight into the slab would save a pass. But a write is checked before any of it is applied, and its checksum is that of the unpacked bytes.
- In `join`'s probe a quarter of the lenders' cores wait for the misses of gathers. Only fewer elements would help.
