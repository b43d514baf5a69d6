# Longer batches lose; gathers take only what pins leave

**Problem.** At 16 GiB and 16 threads, `join`, `rollup` and `pagerank` took 1.90, 1.58 and 2.03 times their all-local times. The mark is 1.5. And `join` had [a cliff at 4% local](store-rounds.md#the-second-steps).

**No gain in time at 8% is shown, and the mark is still missed.** The cliff has gone.

Unless it says otherwise: `bench/phases`, 16 GiB, 16 threads, 8% local, 16 lenders and 20 µs, on virtual machines of 32 Zen 3 processors.

## Longer batches: built, and taken back

A trace showed that a batch of `join` has three long rounds, and then five or six for its *stragglers*: some 1,100 wants, then 800, 160, 40, 6 and 1. Those cost most of its 60 to 80 sends.
Their number hardly grows with the batch, so we let batches grow from 32 Ki rows to 60 Ki, of which the budget allows about 49 Ki. Streams that a slice reads got twice the ring, and loops prefetched further along their traces.

Commit 548547f9 has that and everything else on this page. Three alternating runs against 1229e506, in seconds. Every answer was right.

| | All-local, one run | 1229e506 | 548547f9 |
|---|---|---|---|
| `join` | 8.4 | 17.6, 15.3, 16.4 | **19.1, 18.4, 18.2** |
| Its probe's time in user space; in the kernel | 109; 0 | 128-147; 48-57 | 149-155; 57-66 |
| Its sends | | 1,372k-1,496k | 1,208k-1,333k |
| `rollup` | 5.5 | 10.0, 9.3, 9.5 | 10.5, 9.3, 9.7 |
| `pagerank` | 8.8 | 18.7, 18.8, 18.0 | 19.6, 18.2, 18.3 |
| Its build | 1.6 | 7.33, 7.45, 7.18 | 7.12, 7.05, 7.14 |
| Its rank loop | 6.3 | 9.89, 9.87, 9.30 | 10.96, 9.75, 9.80 |

**The wrong guess** was that a batch had left the processor's caches already, so that more length would be free. At 4% local, batches are far shorter and cost 3,250k sends; yet in one run the probe took 15.0 s, with less time in user space than any run with long batches on that machine.
The long batches also had page faults on the gathered columns, perhaps because buffers came near their limit of half the budget. That was not confirmed.

**The roofline is the memory's.** By a count of the code's passes, a row moves about 1,300 bytes if none stays in a cache:

| Its context of 88 bytes: written, rewritten and read | Four entries of 20 bytes: noted, sorted, merged and read | 40 bytes of records, and the sockets' copies |
|---|---|---|
| 440 | 590 | 260 |

For 641 million rows that is 830 GB, or 7 s at the rate at which this machine copies. So the next step is fewer bytes for each row, and not fewer sends.

Commit d8e4cff5 takes the length, the rings and the prefetches back. **What is left was not timed at 16 threads.** With 2 threads on a crowded machine, and still with the shorter polling, it probed in 15.0, 14.1 and 9.4 s against 12.2, 12.9 and 9.0, at 3, 3 and 2 GiB, and in 20.3 against 14.6 at 4 GiB.
In three of those pairs the phase that generates, which we had not touched, was also 13-40% slower. That build has other changes too. So a loss is neither shown nor ruled out.

## Shorter polling: built, and taken back

In commit 4dae9c34 a lender polls for 64 µs, not 400, while its turns average over 16 µs.

| Lenders' processor time, s | Before | After |
|---|---|---|
| `join`'s probe; `rollup`'s nights; `pagerank`'s build, in the runs above | 148-165; 78-82; 75-80 | 126-128; 68-82; 70-73 |
| `join`'s probe with this change alone, one run each on a disturbed host | 197, and the job took 21.1 s | 142, and 21.9 s |

But on the crowded machine, jobs were slower with it in nine pairs of runs out of nine, and about evenly in all their code. Without it that was gone, as the last table below shows.
Our guess is that the host wakes a halted virtual processor beside the one that woke it. The job's time comes first, so it was taken back. It deserves a trial where lenders have machines of their own.

## What stays

The changes were timed only together. Each row has the figure that it alone should move.

| Change | Before | After |
|---|---|---|
| A stream's lead counts from its slice, not its loop | `join` waits 4.2-6.0 thread-seconds for its keys | Under 1 |
| A partition's strip [loads captured variables once](../crates/pass/src/rewrite/strip/fixed.rs) | 52 instructions an edge | 38. The build gains about 0.2 s, and waits 3 thread-seconds longer for its input |
| A slice rests if the strips prefetch for it | 3% of the rank loop's samples, with 2 threads | None. No gain in time is shown |
| A slice that feeds no buffer makes no system call | Two calls for each 128 rows, 0.6% of `join`'s samples | None |
| Stragglers do not count in the slabs' shares | They are the keys that a table took last, so the columns' sort in one pass kept failing | It succeeds. The sorts take about as many samples as before |
| A gather bids for a pin 4 ms after sections that have no buffers | A column was fetched, pinned, and pushed out again | Not measured by itself |

**The cliff.** Each in-order gather had a sixteenth of its thread's share, whatever was pinned. A nest's gathers and their contexts now divide three eighths of what the randomly used pins leave, and shrink if that does.
An object that was refused still counts, if no buffer can stand in for it: the earlier attempt let buffers grow back into its place.
At 4% local `join` took 19.0 s, in one run with a half in place of three eighths, where it had not ended after 60 s. At 3 GiB with 3 threads, under TLS and with a lender killed, three runs took 1.6-2.3x.

**Only partitions load their variables once.** A histogram would gain too, but a fault's handler may change a variable, and only strips of appends are certain not to run in a program that has one.

## Tried with switches

One run each, on a host whose speed varied by a fifth. Commit 3b143f51 has the switches, and its batches are long.

| Switch | Result |
|---|---|
| Every object on 4 pairs of lenders | 848k sends for 1,049k, but `join` waited 103 thread-seconds for gathers, not 17, and probed in 19.1 s against 17.4 |
| The columns on 2 pairs, and 24 looks for replies in a batch | 17.2 s, with 54 s of waiting |
| 120 lenders: batches of 32 Ki, of 60 Ki, and of 60 Ki on narrow stripes | 18.9, 14.5 and 20.6 s. The first and last made three times the sends of the second, for a reason that we did not find. Long batches may pay where lenders sleep |
| Stream chunks of 1 MiB, in a ring of 5 | A third fewer sends; the rank loop 11.0 s against 11.7, and longer waits in the build |
| Tiles two more lines ahead | No change |
| No packing | `rollup` generated in 2.4 s against 2.0 |

The governor's trials are not the cost: with 2 threads, no recording of the three jobs had 10 ms in a mode other than the plan's, but for a slice's prefetches.

## A program that was not tuned to

`star_join` of the corpus, at 1 GiB in 100 MiB, with 2 threads and 8 lenders on a crowded machine. Alternating runs; the later build has other changes too.

| Its probe, s | 1229e506 | What stays |
|---|---|---|
| With the shorter polling. Three pairs' answers were compared, and agree | 8.6, 7.4, 6.9, 6.9, 6.9 | **9.1, 9.0, 8.4, 10.5, 9.0** |
| Without | 7.9, 9.1, 8.6 | 7.1, 8.0, 8.7 |

`bucket_join` at 1 GiB and 8% local had not ended with either build when we stopped `bench/slowdown`, after 80 s.

## What comes next

[A later page](sections-prefetch-distance.md) has shorter contexts, and stragglers that are not merged.

- **Shorter contexts.** `join`'s common wait needs 56 bytes, but all have the 88 of its rarest. A vector of control bytes is saved that could be read again.
- **Sort wants in steps,** while their entries are still in the second cache; and merge stragglers without moving the whole trace.
- **Let the governor time the batch's length,** since the best one seems to depend on the cache and on whether lenders sleep.
- **`pagerank`'s build** is a chain of phases with different limits: 38 GB read, 22 GB written and its loops would take about 1.3, 2.0 and 2.8 s one after another, and it takes 7.1. The mark of 4 s needs fewer bytes or fewer copies.
- **`join`'s build** waits 5 thread-seconds for one round trip at the start of each of 20,000 bins.
- Lent pages, sending from the slab, and lines kept packed on lenders are still not built.

## Checks

`changing_partition.c` stores onto the first or the last byte of a variable that its strip has loaded; it gives a wrong answer if the cut is one byte short. The differential fuzzer's partitions now store near such a word too.
`tight_pins.rs` fails if gathers ignore the pins.

## Attempts to break it

**`join` pinned a column that it could not keep,** which has been [mended since](bugs/gather-pins-what-it-cannot-keep.md). At 16 GiB it read 41-42 GB, 2-4% of that by faults, and took 5-10% longer than on 1229e506, which read 39.7 GB.
A column takes 39% of the budget and the sums take 20%. A gather's pin may bring the total to 55%, so a column would be refused after the sums. But the slice reaches the columns first.

3 GiB, 8% local, 4 lenders and 3 or 4 threads, on a crowded machine. Times there say nothing. The third row's runs were the most crowded.

| A gather waits before it bids | Runs | Columns fetched whole | MB read | MB by faults |
|---|---|---|---|---|
| 1229e506: not at all | 2 | One | 7,093, 7,427 | 8, 0 |
| 4 ms, as now | 4 | Both in three runs | 7,378-7,624 | 78, 4, 61, 0 |
| Not at all, beside other work | 3 | One | 7,504-7,616 | 147, 140, 226 |
| Not at all | 3 | One | 7,354-7,398 | 0, 0, 3 |
| 200 ms | 6 | None | 7,233-7,458 | 0-5 |

- So 4 ms does not do what it was meant to. By reading: until a first pin has loaded, a fetch is taken to cost no time. So every pin counts as idle, and the second column displaces the first, whose load goes on.
- Every run with over 60 MB of faults had kept a column pinned for a part of the probe. 1229e506 once did so without faults. Our guess is that the larger buffers now leave too little beside both pins. That was not traced.
- **A wrong guess** was that removing the wait would do. Nor is it the governor: four recordings show no section leaving its planned mode.
- The wait of 200 ms was adopted for those counts. It only outlasts the race, and was tried on no other program, nor at 16 GiB. A gather should bid once the needier sections have, and a load should stop when its pin ends.

**Variables that a strip loads once** were checked only by reading, with `farside.cut_out`. Nothing was found.
