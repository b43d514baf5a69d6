# A slice that follows chains runs two batches ahead

**Problem.** A batch of `join` has three long rounds and five or six for stragglers. Only the loop's own work, a quarter of the batch's, [hid those round trips](reads-among-many-lenders.md).

**Now** buffers and rounds are a pipeline of stages, in place of two halves. A slice whose last batch took three rounds or more, and that feeds only in-order gathers, works on two batches.
Rounds of both that end together leave in the same sends. If the third buffer is refused, it goes back to one batch, and tries again ever more seldom.
A forecast whose buffer is refused takes a smaller one, which shortens the batch. It used to fetch nothing, so that each 1,024 rows waited for a round trip.

## Figures

`join` at 16 GiB, 8% local and 16 threads, without the old balancer, on a machine of 32 cores whose host was disturbed: its all-local probe took 15.9 s once, and 12.5 s later. Single runs, in this order. Every answer was right.
**Believe the waits and the sends, not the seconds.**

| Lenders | Batches ahead | Rows in a batch | Also | Probe, s | Waits, thread-s | Sends, k | Buffers, of the budget |
|---|---|---|---|---|---|---|---|
| 16 | 1 | 32 Ki | The host was at its worst | 22.5 | 116 | 1,381 | 0.41 |
| 16 | **2** | 32 Ki | | 13.5, 15.7 | **11, 14** | 1,595, 1,709 | 0.49, 0.47 |
| 120 | 1 | 32 Ki | | 27.9 | 160 | 2,819 | 0.37 |
| 120 | **2** | 32 Ki | | 22.4, 18.7 | **60, 39** | 2,484, 2,078 | 0.48 |
| 120 | 2 | 32 Ki | In lockstep | 19.1 | 70 | 1,608 | 0.48 |
| 120 | 3 | 20,000 | Slack | 22.1 | 61 | 2,949 | 0.53 |
| 120 | 2 | 32 Ki | Slack, 16 looks for replies and not 48 | 21.1 | 71 | 2,915 | 0.52 |
| 16 | 2 | 32 Ki | Slack, in lockstep | 13.8 | 15 | 1,288 | 0.47 |
| 16 | 2 | 16 Ki | Slack | 12.3 | 8 | 2,276 | 0.41 |
| 16 | 4 | 12,000 | Slack, in lockstep | 19.8 | 59 | 2,886 | 0.54 |
| 120 | 3 | 20,000 | Slack, in lockstep | 20.2 | 61 | 2,188 | 0.51 |
| 120 | 2 | 32 Ki | Slack | 16.2 | 28 | 1,813 | 0.48 |

With 8 threads at 8 GiB on 120 lenders, the second batch took the waits from 26 s to 3.

*In lockstep*, no batch takes a round until all have their replies, so stragglers always ride with a long round. That saves a quarter of the sends, and gives the time back in waits.
*Slack* gave each slab's run in the one-pass sort a tenth more positions. The index's buffer already limits the batch, and no gain was shown.

**The wrong guess** was that a deep pipeline of short batches would need fewer sends, as every round would ride with the others. By Little's law, the sends for each row are the rounds times the lenders asked, over the rows in flight.
Only memory raises those, and the buffers already take half of the budget.

## What comes next

With 8 threads the probe's samples are: loops 27%, of which the program's own atomic sums 9; slices 18%; the sort 6%; and about 45% in the kernel and the store, some 50 µs for each request. The compiled code has no single hot spot.

- **Time the result on a quiet machine,** with and without a kill. The marks of 1.5x and 1.4x were not shown.
- **Batches of 16 Ki rows** had the quickest probe on 16 lenders, in one run, despite their sends. With two ahead they may now pay.
- **Among 120 small lenders** the index has so many slabs that the sort takes two passes, and a request has many parts. Larger slabs for narrow objects would spare both.
- **`join`'s build** leaves its cores idle for a third of the time, and generating takes 1.8-2.5 s against 0.9.
- **A lender that completes a probe** was not built. It would remove the stragglers, and needs the pass to ship a slice in a small fixed vocabulary.
