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
So a stream now earns its long ring. In that form sends fall from 188,000 to 129,000 at 8 GiB. **It was not timed by itself,** and [warm buffers](#warm-buffers) have since replaced it.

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

## The second pass

### The budget at full size

72056f73, 16 GiB, 16 threads, 8% local, on a quiet machine of 32 EPYC cores. Farside has 120 lenders on 16 cores and 100 Gbit/s; none is killed. The program written by hand has 16 and no limit.
One run each. The split of its build is from [its own study](study-writes.md#by-hand). Processor seconds are user/kernel.

| Seconds | All-local | By hand | Farside | The job's processors | The lenders' | All-local's |
|---|---|---|---|---|---|---|
| Generate | 0.76 | 1.17 | 1.33 | 14/5 | 6/11 | 11/1 |
| Two counts | 0.21 | 0.6 | 0.85 | | | |
| Two partitions | 1.26 | 3.1 | 3.92 | 37/17 | 20/34 | 18/2 |
| Degrees | 0.10 | 0.4 | 0.59 | 3/2 | 2/1 | |
| Adjacency lists | 0.54 | 1.4 | 2.12 | 25/7 | 7/11 | 8/1 |
| Ten rankings | 7.68 | 8.73 | 11.21 | 155/19 | 22/25 | 123/0 |
| In all | 10.8 | 15.5 | 20.3 | | | |

Without the limit on the link it took 18.4 s, and on 16 lenders 17.4. With 16 lenders, 25 Gbit/s and 100 µs it took 24.0, of which the counts and ranking are bound by the link.
`rollup` took 9.4, 8.4 and 9.1 s on 120 lenders, on 16, and on the slow link.

- **The host's memory drifts by more than any one change gains.** Over ten minutes, the job's user time in ranking went from 153 to 120 s, whatever the settings, and that is nearly all the program's own loop. Compare waits and kernel time.
- **The kernel's copy is the largest cost that is ours:** about 0.35 s for each GB that the job receives, and 0.45 for each that a lender moves. The program written by hand pays that too.
- A partition keeps both sides over 80% busy. Its blocks cost the job about 6 µs each, spread over some twenty functions, none above a tenth of that. They are cache misses.

### Warm buffers

By hand, ranking took 9.09, 8.73 and 8.47 s with messages of 1 MiB, 256 KiB and 128 KiB. That program has *one* buffer for each thread, and leaves replies in their sockets. Our sixteen rings took 64 MiB of a cache of 32.

So chunks are 256 KiB again, and four of them go in one send. When the loop reaches a chunk, its reply is [redirected](../crates/store/src/channel.rs) to the buffer that the loop has just left. A partition's sends no longer take the replies in early.

The settings were tried in turn, three times each, at 2d4ff8e6, which the next commit reverts. Same machine and cluster as above; medians.

| | Ranking's wait for `sources`, core-s | Its kernel time | Both partitions, s | Adjacency lists, s | In all, s |
|---|---|---|---|---|---|
| Short chunks, in their own buffers | 19.9 | 20 | 4.32 | 2.18 | 21.1, 20.0, 19.9 |
| **Redirected** | 18.2 | 18 | 4.06 | 2.21 | 19.9, 20.5, 19.0 |
| And chunks of 128 KiB; no fingerprints | 16.4, but 4.5 more for `offsets` | 22 | 4.19 | 2.02 | 20.1, 19.8, 19.2 |
| And lenders load past their caches; 3 MiB of writes in flight | 17.6 | 18 | 4.12 | 2.17 | 20.6, 19.3, 18.7 |
| And **lenders' turns of 512 KiB**, for reads too | 18.1 | 18 | 3.95 | 2.15 | 20.5, 19.1, 19.1 |
| 128 KiB, long turns, such loads, and sends of 512 KiB | 15.9, but 4.3 more | 21 | 4.02 | 2.12 | 20.9, 19.7, 17.6 |

- **A wrong guess:** that this alone would gain half a second. It only won back what short chunks had lost, as those runs made 374,000 sends for 260,000.
  The window of prefetches was full, so each reply made room for one request, which went by itself. A batch now [waits until all of it fits](../crates/store/src/in_flight/prefetches.rs).
- **Long turns** are kept for writes only, and only while one job has the lender and sends no demand reads. Fair shares count turns, so the flood and the storm get the old ones. For reads they cost the lenders 2 s more of user time.
- **Fingerprints** cost the adjacency lists 0.2 s. They close a race with the kernel's move, so they stay.

### Smaller changes, not timed apart

- A block's extents lie in its own record, and a send asks the processor for all its lines' records at once. Those misses were 0.6 of a partition's 21 core-seconds, by the profile.
- A lender does not poll after a turn of bulk writes.
- Zeros are unpacked eight vectors at a time, none waiting for the one before. That was a quarter of the lenders' time while `rollup` generates.
- A lender grows its table of descriptors at its start. One doubling took a process with threads 35 to 48 ms here.
- A wait no longer sweeps the records of all lenders.

### All of them together

By the rules of `bench/slowdown`: 16 GiB, 16 threads, 120 lenders, 100 Gbit/s, the busiest killed. Three alternating runs on a quiet machine of 32 EPYC cores. Every answer was right.

| | cbba5d70 | a1e200fd |
|---|---|---|
| `pagerank`, seconds | 21.5, 22.0, 21.4 | **19.8, 20.7, 19.6** |
| Its slowdown | 2.02x, 2.06x, 2.07x | 1.70x, 2.01x, 2.00x |
| All-local, seconds | 10.6, 10.7, 10.3 | 11.6, 10.3, 9.8 |
| Building; ranking | 8.1-8.2; 11.4-12.1 | 7.3-7.7; 10.6-11.4 |
| The wait in counting degrees, core-s | 7.2-7.8 | 2.7-2.8 |
| Sends, thousands | 260-261 | 234-240 |
| Lenders' processor time, of the all-local job's | 0.90-0.93 | 0.77-0.92 |
| `rollup`, seconds | 9.6, 9.7, 9.5 | 9.7, 9.7, 9.3 |
| Its slowdown | 1.40x, 1.30x, 1.63x | 1.29x, 1.37x, 1.44x |

`pagerank` gains 8% by the clock, and is still far from 1.5x. `rollup` gains nothing: its ratio only follows its all-local time, which ranged from 5.8 to 7.5 s. So the quicker unpacking of zeros has shown no gain.
Degrees had lost 0.1 to 0.4 s at random, with idle lenders, in every setting above. We put its cure down to the table of descriptors, which was not yet grown there.
The storm met its marks twice at 3 GiB, with pauses of 16 to 35 ms. The flood, 16 lenders and the slow link were not run again.

### Lanes, and the bounds

Lanes are now in `store`, and [one module](../crates/store/src/in_flight/mod.rs) derives the windows, the sockets' sizes and a lane's limits. That saved no lines: lanes need six things of the cache, which became a trait.
A request still has four records, and four places group by slab.

### Not built

- **One request for a send's blocks.** They lie in about sixteen slabs, each with its own epoch and order, so the dispatcher would need bundles of writes. It would save at most 2 of a partition's 30 core-seconds on the job.
- **Replies straight from the slab.** The lender's copy costs what its cache misses cost, and the checksum would pay those instead. The job's cores are the limit wherever replies are.
- **A filling loop that keeps its lines.** Beside a partition's buffers there is room for 8% of one array: about 0.25 s, by estimate.

### Next

1. **Ranking loses about 2 s that no wait explains.** It takes 10.6-11.4 s against 7.1-7.9 all-local, and its streams' waits, copies included, are 1.4 s of that. On 16 lenders it took 9.3 s in one run.
   So the program's own loop is slower among 120 lenders. Find out whether `share` is still in huge pages there, and how much of the last-level cache the lenders take.
2. A tile that is only read could lie in private frames, behind a view. That spares the fingerprints and the flushes of mappings: about 0.4 s of the adjacency lists, by estimate.
3. The adjacency lists' rewritten loop takes perhaps 1.7 times the stock one's time, and prefetches nothing.
4. A new socket is made under the pool's lock, by way of two other threads. Its cost has not been measured.
