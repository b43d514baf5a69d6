# Cheaper rounds: one request for each lender

**Problem.** With 16 threads, `join`'s probe took 14.4 s against 8.2 all-local, even when [no trial froze it](governor.md#no-trial-is-frozen). The mark is 1.35x, or 11.1 s.
A batch of 32 Ki rows took 14 rounds, 100 sends and some 670 requests, one for each slab that a round touched. The shared cache paid in the same way for a few sectors a request.

**The mark is still missed.** The changes below bring the probe from 15.6 s to 12.7-14.4 s, which is 1.5-1.7x.

Times are **single runs** at 16 GiB, 16 threads, 8% local, 16 lenders and 20 µs, on a quiet virtual machine of 32 EPYC cores without AVX-512. Every answer was right.
Two runs of the same code differed by 1.7 s, and that series drifted downwards, so no single change's gain in seconds is proved. Shares of the job's samples are steadier.

## Where the time goes, and the roofline

| The job's cores in the probe | Before | After | Floor, by estimate |
|---|---|---|---|
| The program and its slices | 39-42% | 42% | The same: 97 of 230 thread-seconds |
| Sorting wants by slab | 8% | 5.5% | One pass at 1.5 ns a record: 4 s |
| Matching forecasts | 2.5% | 2.9% | 3 s |
| The rest of the runtime, and the C library | 20% | 23% | Checksums: 1 s |
| The kernel | 27-30% | 26% | Bare sockets, for 37 GB in and 11 out: 12 s |

So this design could take 117 thread-seconds, or 7.3 s, and takes 1.7 to 2 times that. What is left is spread thinly over two million sends, each with its poll and its receive.

## What was changed

| Change | Counts | Probe without it, against 14.4 and 12.7 s with all |
|---|---|---|
| A round is one call to the lane, and a *bundle* for each lender | A request for each lender, not each slab. The sends are the same | 14.7 s |
| 48 chances in a batch to look for replies, not 10 | The job waits for 44-49 thread-seconds in all, not 53 | 14.0 s |
| A sort in one pass, with the forecast's entries prefetched | With 2 threads the sort takes 5.1% of the samples, not 7.5%, and the matching 1.3%, not 2.2% | 14.1 s |
| A channel keeps its connections between rounds | A round takes the pool's lock only for a new connection | 14.2 s |
| All four | The job waits for 44-49 thread-seconds, not 62 | 15.6 s, in the first run of the series |

The gain for the shared cache was not timed. The counts of the core jobs with one thread did not move.

**A bundle is tried once.** Each of its parts carries its slab's epoch, and it has one status. After any failure it falls apart into ordinary gathers, so fences, timeouts and
blame still know only single slabs. A status for each part would save a retry, and have doubled that logic. A read past a slab's end counts as done when it is alone, as it is
speculative; in a bundle it must not, or its neighbours would be taken for zeros. A round has one ticket, so one lost slab fails all of a round that reads ahead.

**A bundle's offsets and replies stay where they are,** as slices. Ordering the positions by lender would make each one slice, but the caller would have to know the copies before it sorts.
A first draft copied the offsets into one block. It was dropped unmeasured, as the runtime's heap gives blocks of that size back to the kernel.

**The sort's runs are as long as each slab's usual share, with no slack.** By calculation 2-4% of the wants then go through the two passes, and as many positions stay unused.
Slack of two standard deviations would waste 9% of a buffer that already limits the batch.

## What did not help

| Tried | Sends | Lenders' processor time | Probe |
|---|---|---|---|
| Before the changes, without the governor, always the first copy: 16 lenders | 1,962k | 223 s | 14.5 s |
| The same with 8 lenders | 1,148k | 181 s | 14.5 s |
| The same with 4 | 700k | 163 s | 14.8 s |
| After them | 2,143k-2,174k | 220-246 s | 12.7-14.4 s |
| The index and both columns on 4 pairs, not 8 | 1,799k | 217 s | 13.6 s |
| A further send counts as 256 KiB in the choice of a copy, not 32 | 1,920k | 230 s | 13.7 s |
| Both, with the columns on 2 pairs | 1,323k | 198 s | 13.9 s |
| Both, with batches of 16 Ki rows | 2,336k | 226 s | 13.6 s |

**The wrong guess was that sends are the cost.** A third of them gave the same time: with lenders of one core, what the job saves in the kernel it spends waiting. Narrow stripes do
spare the lenders a tenth to a quarter, and should win where a lender has several cores. Placement was left as it is.

**Nor did requests cost the eighth that the profile suggested.** Choosing a copy and building a transfer are still done for each slab, and the sort's left-overs add half as many parts again.

## Second steps

**The mark is still missed, and no gain in time is shown.** `bench/phases` profiled the probe at 16 threads, when it took 13.6 s against 7.6. Of its 217 thread-seconds:

| The program and its slices | Sorting | Matching forecasts | The rest of the runtime | The kernel's copies | The rest of the kernel | Idle |
|---|---|---|---|---|---|---|
| 88 | 12 | 7 | 46 | 11 | 45 | 8 |

Gathers waited for only 4 of those. Lenders were busy for 184 s: 48 in slabs, and about 80 polling. So the excess is the job's own work, and not the stragglers' latency, as we had guessed.

One pair of runs, on a slower host, shows what each change did to its own part of the profile. The probe took 15.5 s before and 15.6 s after; all-local it took 11-12 s there, some minutes earlier.

| Change | Before | After |
|---|---|---|
| A send no longer copies its 4 KiB array of slices, and a part has 48 bytes, not 300 | `memmove` 2.4% | 0.4% |
| A loop follows its forecast's trace, and its own slice rests | Matching 3.2% | Under 0.3% |
| Stragglers are always merged into their trace. One beside it cost the loop about 150 ns | Calls and searches 1.9%; with following, 5.8% on 3 threads | **Merging 3.9%** |
| A round asks one lender of each pair, and a forecast's stragglers go together | 2,043k sends; lenders 214 s | 1,451k; 192 s |

The job's waits rose from 13 to 20 s, which took what was gained. Batches of 8 Ki rows on 4 lenders waited for 37 s, and were slower.

In `forecasts.rs` the two slices run in step, and its loop never follows from one batch into the next. That of `following.rs` does.

**At 4% local there was still a cliff,** which was [mended later](sections-batch-length.md#what-stays). Before these changes the job took 27 s against 20, with three times the rounds, as if without forecasts. With them and the [hot records](sections-kept-fields.md) it had not ended after 60 s.
On 3 crowded threads at 3 GiB it had not ended after 40 s with the tools of 286d7bff, nor in one of two runs with these. A profile of a slow run, with the hot records, was in the shared cache: `revenue` was not pinned.

## What comes next

- Buffers seem to push out a pinned object whose loop then needs the shared cache. They should be sized from what pinned objects leave.
- A batch passes over about 6 MB, so each pass comes from memory. Shorter contexts, and a place kept in the trace for each suspended iteration, would spare the merge and some of that.
- The planner does not see that `join`'s index is a chain. With 16 threads that changes no width; with 4 it would. Stripes were not narrowed, and 120 lenders were not timed.
- The index's stragglers do not ride with the next batch's rounds. That needs a third buffer.
- `pagerank`'s rank loop took 11.4 s against 7.7, or 183 thread-seconds against 123: its loops 134, its slice 9, the kernel's copy 9, checksums 4, and 27 spread thinly.
  The first, third and fourth alone make 1.2x. In a separate small program, prefetching from 48 to 384 edges ahead made no clear difference.

## Attempts to break it

By an engineer who did not write it. There was no wrong answer and no loss. [Kept connections could not be taken back](bugs/sleeping-threads-keep-their-sockets.md), which is mended.

- `join`, with 8 threads, TLS and 256 open files, gave the stock answer through 40 faults: kills, pauses, dropped packets and closed connections. `pagerank` did so through 14. `descriptors.rs` and the short fuzzers passed.
- One lost slab fails a whole round of reads ahead, but only the slab that the loop is at goes in a round that can end the job. `failed_reads.rs` holds that for gather buffers.
  In the shared cache, the round's other sectors now wait for that failure, and are then fetched again. That was read, not run.
- Only read: the sort by shares checks its left-overs against the capacity, and a trace's room is worked out anew after each round. `pack_short_rows` copies the same bytes as the general loop, and only its prefetches pass the end.

### The second steps

Again by an engineer who did not write them, and again there was no wrong answer.

- `following.rs` lets a loop follow for over two batches, and then stores before an acquire, lets an inner slice take over, or skips steps. It reads a stale value if an acquire spares a followed forecast, and it fires a panic that is planted between batches.
- `join` at 3 GiB, 3 threads and 8% local gave the stock answer through a kill and six pauses among 6 lenders. That is the only attempt on small parts and on asking one lender of each pair.

**The cliff at 4% is as old as 286d7bff, and is not mended.** With 3 threads at 3 GiB, `revenue` has 46 MiB. The table counts the runs in which all of it stayed pinned, on a crowded machine; most were cut off after 7 s.

| Budget | 286d7bff | With the second steps and kept fields | With buffers sized from what such pinned objects leave |
|---|---|---|---|
| 123 MiB | 0 of 3 | 1 of 3 | 1 of 2 |
| 115 MiB | 1 of 2 | 0 of 2 | 0 of 2 |
| 107 and 99 MiB | | | 0 of 2 |

So few runs show no difference. Buffers are sized from the whole budget, and grow to 45 MiB of the 123. With `revenue` that is about all that the two may have together, and then the pinned object is the one to go.
It was not seen to return: the shared cache that stands in for it counts as some 12 MiB more of buffers. Kept fields are not needed for any of this.

The commit "Size buffers from what vital pinned objects leave" is the last column, and was taken back. It cut buffers only to 39 MiB, and lets them grow again once the object has gone.
Not tried: refusing a gather's growth where it would expel such an object, and weighing a bid without the shared cache that it would free.
