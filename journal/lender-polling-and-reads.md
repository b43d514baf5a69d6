# What a stream costs its lenders, and its job

**The problem.** With 16 threads `pagerank`'s rank loop takes 1.5 times its all-local time, though it only streams past a resident array. The mark is 1.2.
And lenders use 1.1-2.4 times the all-local job's processor time, where the mark is 0.7. **Neither mark is met by what follows.**

Unless it says otherwise: 3 threads, 4 lenders on 4 cores, 8% local, 20 µs, on an EPYC whose other cores were busy. Every answer was right.

## Where the time goes

The rank loop at 3 GiB reads 9.3 GB, and takes 4.4-4.8 s against 3.65. Seconds of processor time, by `perf`:

| The job, 13.2 s | | Its lenders, 9.4 s | |
|---|---|---|---|
| The program's loops | 9.3 (all-local, in huge pages: 10.9) | **Polling** | about 6 |
| Receiving | 1.5, of which copying 0.6 | Copying out of slabs | 0.6 |
| Sending requests and results | 0.6, of which about half wakes lenders | The kernel's zeroing and copying | 0.5 |
| Checksums; the slice | 0.25; 0.25 | Checksums | 0.2 |

**The roofline** is [bare sockets'](study-data-path.md) 0.16 s/GB for the job and 0.35 for lenders, as measured on a Xeon: 1.5 s and 3.3 s. So receiving is at it, and so are lenders but for their polling.

**Wrong guesses.** We suspected small pages under the resident array, and strips that had lost the loop's parallel misses. But the loops are *faster* than all-local, presumably because strips prefetch.
We suspected a round trip for each dynamic chunk, but the stream of sources missed 70 times in all. What the report calls its stall is mostly the time that it takes to receive.

With 3 threads, then, the loss is the sockets' cost. With 16 the loop took 1.6-1.7x at 6 GiB, and we have no profile of it. The likely rest is the caches and the memory that 32 busy cores share:
a byte is read from memory once all-local, and is copied three times here. That is an inference.

## Each change by itself

Commit 64f1fde0 has a switch for each of those that were left out, and the script that timed them. Three alternating runs at 2 GiB:

| Change | Job | Seconds | Lenders' processor time, s | Verdict |
|---|---|---|---|---|
| None | `pagerank` | 5.9, 6.5, 5.6 | 13.7, 15.9, 14.4 | |
| | `rollup` | 2.7, 2.5, 3.1 | 8.7, 8.3, 9.3 | |
| **No polling after a prefetch** | `pagerank` | 5.9, 6.0, 5.4 | **10.7, 11.2, 10.0** | Chosen |
| | `rollup` | 2.8, 2.4, 2.9 | **8.1, 7.4, 8.8** | |
| And none after a write | `pagerank` | 6.5, 5.1, 6.6 | 10.3, 8.9, 10.1 | Slower in two runs of three. A relayed write would wake two lenders in turn |
| The first, and transposing after one scan and a bit, not three | `rollup` | 3.0, 2.3, 2.6 | 8.4, 7.4, 7.5 | The first scans take a seventh less, but the whole is within noise, and [a wrong guess costs much](lender-records-by-field.md) |
| The first, and no packing | `rollup` | 3.0, 2.6, 2.8 | 8.6, 7.8, 8.1 | No gain, though the codecs are a seventh of the lenders' time |

**A loop for one field of short rows** is chosen too. In `pagerank`'s build at 3 GiB, lenders' reading fell from 0.99 to 0.62 s, of 9.4 in all (one profile each).

With one thread under TLS, `rollup` at 1 GiB took 1.60x and 1.73x before, and 1.42-2.01x in four runs after. Its four lenders used 4.6 times all-local's processor time, and now 2.9-3.7 times.
The later build also packs writes.

**The series with 16 threads was spoilt:** the machine waited for its host's processors for 7-25% of the time, and the same run took from 11 to 33 s. In the least disturbed of three rounds, at 6 GiB:

| | Rank loop, s (all-local 2.65) | Whole job, s | Lenders, s |
|---|---|---|---|
| No change | 4.4 | 10.9 | 101 |
| No polling after a prefetch | 4.2 | 9.8 | 85 |
| `pause` instructions between polls, to spare a sibling hyperthread | 4.8 | 13.2 | 108 |
| Rings of 4 chunks, to fit the second-level cache | 4.3 | 12.7 | 102 |
| Non-temporal prefetches of slabs | 4.4 | 9.9 | 96 |

In the other two rounds the rank loop took 4.7 and 4.0 s unchanged, and 4.65 and 4.7 without that polling. So no gain in time is shown, and the last three rows deserve a quiet machine.

## What is left

- **Sending from the slab** would save a lender's staging copy, 0.6 s of the 3.4 that are not polling. But the checksum must be that of the bytes sent while another worker may write them, and pages that are lent
  to a socket must not go to another job before the peer has read them. Not built.
- **Holding what is swept again** was [tried before](sections-residents.md), and gained nothing on loopback. On a slow link it should, and it belongs to whatever divides the budget. Not built.
- Lenders still poll after gathers and writes, and spin through an injected latency. Polling for 60 µs instead of 400 is the next thing to time properly. In one run with 16 threads at 16 GiB,
  it cut lenders' time in `join` from 211 to 160 s, and the job's from 17.2 to 16.4 s. But with 30 µs `rollup` generated in 2.28 s against 2.08, and no job that lives on single round trips was timed. So it is unchanged.
