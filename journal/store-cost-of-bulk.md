# The cost of bulk: `pagerank` beside the same program written by hand

**Problem.** At 16 GiB with 16 threads `pagerank` took 1.88x on 16 lenders and 2.22x on 120. [Written by hand](study-writes.md#by-hand) it takes 1.40x.

## The budget

8 GiB, 8 threads, 8 lenders, 8% local, at aa677c28, on half of a machine whose other half was busy. One run each, one after the other. All-local takes 7.9 s.

| Seconds | By hand | Farside | Farside's core-seconds: the program | Ours | Kernel | Idle or at a barrier |
|---|---|---|---|---|---|---|
| Generate | 0.8 | 1.2 | 5.2 | 0.7 | 2.2 | 1.4 |
| Two counts, and the degrees | 0.7 | 1.4 | 2.7 | 1.5 | 3.0 | 3.8 |
| Two partitions | 2.3 | 4.2 | 8.1 | 8.1 | 9.3 | 8.2 |
| Adjacency lists | 1.0 | 1.5 | 5.8 | 2.7 | 2.8 | 1.0 |
| Ten rankings | 6.5 | 8.1 | 49.5 | 5.3 | 8.2 | 1.9 |

- **The job's cores are the limit.** In ranking the lenders are idle for 72% of the time.
- The ranking loop itself waits for memory: 87% of its samples lie on the random read and its prefetch. It is about a tenth slower than by hand.
- Beyond copies, checksums and the codec, a message of 256 KiB costs about 90 µs. No function stands out. We take it that 65,000 random reads between two messages
  leave none of the runtime or the kernel in the processor's cache. So the cure is fewer messages, not quicker functions.
- A partition's block of 16 KiB costs about 6 µs in our code.

## What changed

Times at full size could not be had: the host of the quiet machine of 32 cores was overloaded during that turn, and equal runs took from 23 to 48 s. Counts and user time held steady.
They are for 16 GiB, 16 threads, 120 lenders and 100 Gbit/s, three runs each, and each row adds to the one before.

| | Sends, thousands | The job's user time, s | Lenders' user time, s | The best run, s |
|---|---|---|---|---|
| The old window's size | 390-404 | 278-283 | 86-95 | 30.6 |
| The new window, and chunks of 512 KiB | 315-318 | 265-283 | 78-91 | 24.6 |
| **Chunks of 1 MiB** | 258-263 | 265-277 | 75-78 | 22.9 |
| Lenders take 512 KiB of writes in a turn (not kept) | 261-292 | 268-277 | 69-82 | 24.4 |
| No packing (not kept) | 257-262 | 260-270 | 67-79 | 23.6 |

### Long chunks

A stream of whole rows changes to a ring of four chunks of 1 MiB once its run is 4 MiB long, its loop uses 1 MiB in a lead time, and no slice reads ahead in it.
At 8 GiB, with the old window four times as wide, long chunks cut sends from 188,000 to 128,000, and ranking from 7.6 to 7.2 s, in single runs.

The experiments gave every such stream the long ring from the start. That takes 4 MiB for the slow stream of offsets too, and in several runs the array of ranks lost its place in local memory for a while.
So a stream now earns its long ring. In that form sends fall from 188,000 to 129,000 at 8 GiB. **It has not been timed on a quiet machine,** nor has anything else on this page.

### One window, where the bytes enter the sockets

Threads used to wait *before* they submitted a write, until the job's writes in flight were below a quarter of the sockets' share. That assumed the worst of every write: two copies, in two sockets.
With 16 threads it left each under three sends in flight, where the program written by hand has eight.

The [window](../crates/store/src/in_flight/writes.rs) now lies in the channel, which knows how many sockets a write really takes, and has three quarters of the share. A write that does not fit waits in its channel,
and its thread goes on until its own buffers run out. The worst case is smaller than before: three quarters of the share and a send buffer for each lane, against a half and two and a half buffers.
Its gain by itself is not known. A window four times as wide gained the [prototype](study-writes.md) a third of `rollup`'s generating on 60 lenders, and nothing on eight.

Not chosen: a larger slack for the sockets. It comes out of the cache, where `pagerank`'s arrays only just fit.

### A partition's blocks

A block no longer allocates four lists, takes a serial number from a counter of the whole job, or blocks signals unless it is sent. Those were about 1 of the 8 core-seconds above, by the profile. It was not timed by itself.

### Columns

See [lender-records-by-field](lender-records-by-field.md#columns-on-arrival).

## What did not pay, or is left

- **Long turns for writes** saved the lenders perhaps a twentieth of their time. But every connection's inbox then counts as large, which changes who is postponed and shed. That needs the storm and the flood run again.
- **Packing only where the link is the limit.** The codec costs `pagerank`'s job about 2 core-seconds of 120, and turning it off gained no time that showed. A wait does not say whether it was for the link, and the
  rules that we thought of, by the peak rate or by a smaller allowance, misjudge one phase or another. A lender could say in its trailer that its sends were held back.
- **A wrong guess:** that counting waits for input. Twice the ring and nearly three times the window of prefetches changed nothing: its stalls are the copy and the checksum.
- **Left, by size:** one request for all of a send's blocks (about 3 core-seconds, and as much on the lenders); fingerprints and the flushes of mappings under the tile that reads the edges (1.3);
  lenders that poll after writes (about 8 of their 63); a filling loop that keeps its last lines (about 0.15 s, by estimate).
- Lanes are still in `cache`, a request still has four records, and four places group by slab.
