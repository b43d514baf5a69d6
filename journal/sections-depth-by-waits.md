# The next batch begins during a wait; further batches lose

**Problem.** What a slice had in flight did not grow with the round trip: one batch, or two for chains. `rollup`'s lookup works on a batch for about 0.3 ms, and a typical wait among 120 lenders is as long.
It waited for 27 thread-seconds at 16 GiB, and at a round trip of 2 ms it took four times as long as at 20 µs. `join`'s probe idled for a fifth of its time once it made [fewer sends](sections-stragglers.md).

Unless it says otherwise: 1 GiB and 16 lenders under TLS, on a crowded machine. **Believe the waits, which are in thread-seconds, before the seconds.** Every answer was right.

## The next batch begins during the wait

When the loop moves on, the buffers that it leaves are free. But the next batch began only once the loop's own had arrived, so they lay idle just when the thread had nothing to do.
It now begins before that wait. So a slice has one more batch in flight whenever it needs one, for no further memory.

That batch also needs room for its contexts, 2 MB in `join`. It takes that from a batch which is down to its stragglers, and gives it a small one.

Alternating runs with one thread, and 500 µs:

| | Before | After |
|---|---|---|
| `join`'s waits for gathers | 7.6, 8.0 | **4.7, 5.1** |
| Its probe, s | 18.3, 16.8 | 14.7, 13.8 |
| Its sends, k | 72, 72 | 75, 75 |
| `rollup`'s waits for gathers, one run | 1.5 | **0.3** |
| Its lookup, s | 3.1 | 2.3 |

## Further batches, by the waits: built, and taken back

The commits "Run further batches ahead of a loop that keeps waiting" and "Lengthen a stream's ring for a slice that is far ahead" have this.

A batch is late if the loop has waited for over a twelfth of its time. After four more late batches than not, the slice gets a further one, up to seven. It needs *memory at hand*: all of the thread's buffers must stay within three eighths of what pins leave of its share.
What is ahead is lost when a loop ends, so each further batch is also earned anew in each run of the loop, by four that it has used.

The slice's input must keep up. So a stream whose slice has to wait, and holds most of the ring, gets up to three further rings, by the same rule for memory. An earlier study found that neither helps without the other.

`rollup` with 2 threads at 12% local, one run each, before the change above:

| Round trip | | Batches ahead, mostly | Waits for gathers; for their input | Lookup, s | GB read |
|---|---|---|---|---|---|
| 20 µs | Before | 1 | 1.2; under 0.1 | 2.07 | 1.69 |
| | After | 2 or 3 | 0.2; 0.5 | 2.15 | 1.75 |
| 1 ms | Before | 1 | 1.9; 0.1 | 1.68 | 1.66 |
| | After | 4 | 0.3; 0.3 | **1.01** | 1.83 |

The lenders had to share two cores with other work, which is why the loop waited at 20 µs too. The further bytes are those beyond the end of each thread's part, which has only a hundred batches here.

**At full size it lost a tenth.** `rollup` at 16 GiB, 16 threads and 8% local, on 120 lenders at 20 µs and a quiet machine, with batches that begin during waits; two runs each:

| | Seconds | GB read | The job's time in user space, s |
|---|---|---|---|
| With further batches | 10.5, 10.8 | 29.5, 29.9 | 68-70 |
| **Without,** as now | 9.6, 9.5 | 28.8 | 60-62 |

**The wrong guess** was that a wait means too little in flight. There it comes from queues at the lenders, which more batches only lengthen. The other loops slowed too, perhaps as the buffers took memory from the kept fields.

| Option | Against it |
|---|---|
| Allow it only where the *least* round trip is long | Not built. It is the next thing to try, but the store keeps no such figure yet |
| Always two or three batches | At 16 GiB on a disturbed host, `rollup`'s lookup took 4.06 s with one, 3.92 with two and 4.34 with three, all with the old ring. A study lost a tenth by it at 20 µs |
| Take batches back when the waits end | Their buffers stay in the rotation until the frame rests, so it would gain nothing |
| Longer batches | [Tried](sections-batch-length.md): they leave the processor's cache |

## What stands in the way

What is in flight grows by only one batch with the round trip. At 8% local, `join` has no memory for more: [less bookkeeping for each record](sections-stragglers.md#what-stands-in-the-way) would change that.
