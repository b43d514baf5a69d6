# Stragglers come with windows, and do not wait for a ride

**Problem.** On 120 lenders with TLS, `join`'s probe made 1.5 to 2.1 million sends, each of which costs the job about 30 µs in the kernel. A batch took eight or nine rounds.
All but three of them were for *stragglers*, the last 3% of its records, and each cost a send to every pair of lenders that holds the index.

**The sends fell by a third. By itself that gained nothing on the clock:** the time that it saved became waiting. With [a batch that begins during the wait](sections-depth-by-waits.md), and without holding stragglers back, one run of the night took 18.8 s for 20.0.

*Small runs* are `join` at 2 GiB with 2 threads and 40 lenders under TLS, with the stripes and each thread's share of memory that 16 threads have. The machine was crowded, so only their counts are given.
*The night* is 16 GiB, 16 threads, 8% local and 120 lenders with one killed, under TLS, on a quiet machine of 32 Zen 3 processors. Every answer was right.

## What was changed

Single small runs, of the whole job. The changes accumulate.

| Change | Sends, k | Rounds, k | Rounds in a batch |
|---|---|---|---|
| None, at 8% local. The second run was traced, and had one thread short of memory | 169, 225 | 28.6, 36.5 | |
| None, at 10% | 151 | 23.9 | |
| A forecast is requested once, after the last round; at 10% | 134 | 24.3 | |
| Stragglers ride; at 10% | 130 | 22.5 | |
| Batches are cut to their room, and buffers have less to spare; **at 8% again** | 125 | 22.5 | 8.2 |
| Windows; three runs | 104, 109, 124 | 19.4-21.0 | 6.4 |

**Stragglers rode, which was taken back.** In the commit "Let stragglers ride, and cut batches to their room", a round that wants under a sixteenth of its batch's records is held until any other round of the slice leaves.
It leaves at once if its batch is the loop's next, or if the thread would otherwise wait. It gained little here, and lost in the night.

**Batches are cut to their room.** The trace showed why the sends vary so much from run to run. A thread's buffers take 31 MB, which is near its half of the budget. Once one was refused, it took one of half the size and kept the batch's length.
The batch then overflowed in a later round, which wasted all of it and the two behind it. The length fell, grew back over ten batches, and overflowed again: that thread's batches had 12,000 rows, and the other's 32,768.
A batch is now cut beforehand, by what the last one wanted for each iteration. At 7% and 6.5% local, small runs then had batches of 29,000 and 22,000 rows, and two overflows at most.

**Windows.** A probe that has not found its key goes on a little further along the table. So a straggler's record comes with the bytes that follow it, 256 in all, and the slice takes its next steps at once.
A gather keeps windows while one in sixteen serves. In `join` the control bytes do, with 115 hits in 500 windows for each batch, and the buckets do not. They cost 6% more bytes.
The rounds that are left are those of false matches, which alternate between control bytes and buckets.

## The night

With all of the above, and with others' changes to the lenders. Core-seconds are those of the probe.

| | The job, s | Sends, k | The job's cores: user; kernel | Lenders: user; kernel |
|---|---|---|---|---|
| Before | 20.3, 20.2 | 1,700-1,800 | 164; 62 | 116; 56 |
| After | 19.5, 20.2, 20.1 | 1,040-1,150 | 149-174; 51 | 118; 49 |

The job's cores idled for up to 19% of the probe, against 8% before. A later series also began batches during waits, and had switches. One run each, so differences under a second may be chance:

| | The job; its probe, s | Sends, k | The job's cores: user; kernel |
|---|---|---|---|
| Before | 20.0; 15.5 | 1,731 | 160; 64 |
| Everything | 19.5; 14.9 | 1,308 | 168; 52 |
| **Stragglers are not held,** as now | 18.8; 14.2 | 1,188 | 165; 49 |
| They are held, but have no windows | 18.9; 14.5 | 1,660 | 156; 57 |
| Everything, and memory for a third batch ahead | 20.4; 15.6 | | |

**The wrong guess** was that a held round costs nothing while the loop has work. The loop is only a sixth of a batch's time, and holding made the later rounds miss the slices' long runs, which hide most round trips. Gathers waited for 15 thread-seconds with it, and 9 without.

**Windows show no gain on `join`'s clock:** they take as much time in user space as they save in the kernel. They stay for the rounds that they save, which are half of `linear_join`'s.
On a crowded machine its probe took 3.4 s for 4.0, and 8.1 for 10.5 at twice the size, with the other changes of this page.

## Programs that were not tuned to

256 MiB, 30% local, 2 threads and 6 lenders in the clear. Sends in thousands, from single runs. The later builds have other changes too.

| | 713d97fa | After |
|---|---|---|
| `linear_join` | 49 | **22, 27** |
| `batch_join` | 54 | **31, 32** |
| `robin_join` | 98 | 96, 94 |
| `chained_join` | 49 | 48, 48 |
| `sparse_pull` | 77 | 77 |
| `asof_join` | 111 | 114 |
| `triangles` | 46 | 49 |
| `bfs` | 5.6 | 6.4, 6.7 |
| `star_join` | 7.2, 7.4, 7.2 | 8.6, **17.2**, 8.5, 7.3 |
| `bucket_join` | 50, 64 | 55, **85**, 64 |

The two bold losses came while the machine was at its busiest. Otherwise `star_join` varies with which table gets pinned, and `bucket_join` with the page faults of its build; their gathers read the same bytes.
`chained_join` at first read four times as much, by [an old mistake](bugs/batches-ahead-vouch-for-a-wrong-guess.md) that the cut brought out.

## What failed, and wrong guesses

- **A third batch ahead, always.** The commit "Try stragglers that ride with long rounds, by switches" has it. Each stage takes 5 MB, so at 8% local the batches fell to 21,000 rows, and a small run made 156k sends for 125k.
  In the night, on a disturbed host, it probed in 15.7-16.2 s against 17.5, in single runs. On a quiet one it lost.
- **Windows at first cost a miss in every third batch.** The runtime takes a want that equals the last one for a repeat. With windows every want goes through it, so a hot key's second iteration had no entry of its own.
  One run in that state fetched twice the bytes, as its slice kept starting again. The test's hot key does the same without the mend.
- **We guessed that the probe restarts often,** as rayon alternates between two copies of the nest. With 16 threads its buffers began afresh only 86 times.
- **Stragglers in other threads' sends** were not built again. They would save sends and add latency, and the night says that latency is the dearer.

## A lender that completes a probe

It was not built, since rounds do not bind. Before these changes, the night's probe kept the job's cores busy for 228 core-seconds of 248, against 116 all-local. Of those, 80 are the compiled loop and slices, which such a lender would shorten by the slices' second pass only:
the loop makes the probe's loads itself, so it needs the same records. And a table of `join` has 2.2 MB, so its control bytes and many of its buckets lie in different lines, and so on different lenders.

## What stands in the way

- A batch's floor is about 27 sends: two long rounds to 8 pairs, the columns' 8, and its streams. It had about 38 while stragglers were held.
- The rest of the job's time is spread thinly. The sort takes 3.8% of the probe's samples, checksums 2.6%, and no other function of the runtime over 1%.
- Lenders take 62 core-seconds to read 2.6 billion records, or 24 ns each. A part's first 64 prefetches cost as much for each record as the later ones, so that is the memory's or the TLB's throughput, and larger slabs would not cure it.
- A record of 4 or 16 bytes has 24 of bookkeeping. That, and not the data, is why no third batch fits at 8% local.

## Checks

`stragglers.rs` has chains of sixteen links among single ones, a hot key among them, and stores into the windows before an acquire. It fails without windows, and if a hot key's second want is taken for a repeat.
`bench/records/core.csv` holds the counts.
