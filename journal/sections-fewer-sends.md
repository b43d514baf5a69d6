# Fewer sends do not make `join` quicker; a wrong escape doubles it

**Problem.** `join` takes twice its all-local time on 120 lenders with one killed, and some runs far longer. The mark is 1.5x. **It is still missed, and nothing here was kept.**

Unless it says otherwise: `bench/phases`, 16 GiB, 16 threads, 8% local, 100 Gbit/s among 120 lenders, on a quiet machine of 32 EPYC cores. Every answer was right.

## The budget

| Seconds | All-local | 16 lenders | 120 lenders, the busiest killed after 6 s; three runs |
|---|---|---|---|
| Generating | 0.8 | 2.0 | 2.2, 1.8, 2.0 |
| Building | 0.9 | 1.8 | 2.1, 2.1, 2.0 |
| Probing | 8.7 | 11.5 | 15.9, 14.8, 13.6 |
| The job | 10.6 | 15.4 | 20.5, 18.9, 17.9 |
| The probe's cores: user; kernel; idle | 139; 0; 0 | 126; 47; 10 | 123-138; 56-67; 39-50 |
| Its lenders: user; kernel | | 81; 70 | 81-86; 47-61 |
| Sends, millions | | 1.5 | 1.7-2.1 |

The kill costs little: its repair took 0.02 to 0.6 s, and a run without one probed in 14.0 s. 120 lenders add 10-20 thread-seconds in the kernel, and 30-40 of idling.
The build waits 7-12 thread-seconds for the first bytes of its 20,000 bins, which is a third of it.

Samples of the probe's cores, in percent, from one run each with the changes below:

| Lenders | The program and its slices | The sort's one pass | The kernel's copies | Idle | The rest, each part under 5 |
|---|---|---|---|---|---|
| 16 | 49 | 6 | 7 | 5 | 33 |
| 120 | 40 | 4 | 6 | 8 | 42 |

The compiled code has no hot spot but the program's own atomic sums. On the 120 lenders, 20% of the samples read records, and 9% wait at the start of a slab's part for its first prefetches; on 16 those are 28% and 4%.

A batch has seven rounds on the index. Of 22,487 rows, they want 22,487 records, 22,500, 480, 110, 29, 6 and 1. At 32 Ki rows on 120 lenders, the first five ask 8 to 10 lenders each, and a batch has about 900 parts.

## The slow runs

**Four of twelve runs on 120 lenders took 28 to 40 s.** Each warned of thrashing in the probe's first seconds, waited in the shared cache at lines of the probe's nest, and read 44 to 51 GB for 39.5.
So that nest had [escaped](escape-from-a-crawl.md) to its general version, and stayed there. One of the four ran without balancing, and two reported no lost lender.

The trigger was not traced. Calm runs often have 1 to 3 s of page faults on the index or on a column. Our guess, from reading:

- The build leaves index lines mapped. A gather asks once for such a line to be evicted, and otherwise uses its records in place.
- The loop gets there two batches later, when another thread has had the line evicted. Its fault maps the line again, and the gather, having asked once, now stays with it.
- A tenth of a second of that is a crawl. The plan's remembered cost is then that of its bad start, and hope counts only while the general version itself crawls. So the nest never returns.

Five runs at 4 GiB, with 16 threads and 60 lenders on 16 cores of a Xeon, had no such faults and no escape. So the guess is unconfirmed.

**That guess was wrong:** [the cause](samples-that-looked-like-a-crawl.md) was in the governor's samples. That page also has more runs with larger slabs.

Two cures would follow: a gather that only reads could copy records from a line that is mapped but not pinned; and a plan that was left within its first moments should be tried again.

## Built, and taken back

"Ask fewer lenders, less often, for the records that follow a probe" has two changes. A forecast's wants all leave with its slice's last round, in one round for two.
And a site with a third of its nest's gathers, or less, lies on half as many lenders. The commit after it has the switches.

On a crowded Xeon with 8 threads at 8 GiB, 120 lenders, and the stripes of 16 threads. One run each, so believe only the direction:

| | Sends, k | The job's kernel time, s | Lenders, s | Probe, s |
|---|---|---|---|---|
| Before | 1,299 | 26 | 76 | 11.4 |
| Forecasts go last | 1,060; in another run 806 | 23; 20 | 72; 61 | 10.7; 10.1 |
| And each column on 2 pairs for 8 | 686 | 21 | 58 | 11.3 |
| And the index on 4, from which it overflows | 719 | 22 | 60 | 11.6 |
| And slabs four times as large | 616 | 21 | 50 | 11.5 |
| The third row, with both batches in lockstep | 731 | 26 | 60 | 13.7 |

On the quiet machine, alternating with the runs of the first table:

| With both changes | Sends, k | Probe, s | The job, s |
|---|---|---|---|
| 120 lenders, one killed; three runs | 2,977, 5,068, 1,643 | **23.8, 35.6**, 14.0 | 27.8, 39.7, 18.4 |
| The same without a kill | 1,490 | 14.0 | 18.1 |
| 16 lenders | 1,268 | 11.3 | 15.1 |
| Columns on 2 pairs | 3,188 | **29.7** | 33.8 |
| Batches of 20 Ki rows | 1,990 | 14.1 | 18.3 |
| Batches of up to 56 Ki, with half as much memory again | 2,308 | 15.0 | 19.1 |
| **Slabs four times as large** | 1,486 | **12.6** | **16.7** |

The bold slow runs escaped. That makes three of eight with the changes and one of four without, which does not tell them apart.

**The wrong guess** was that sends set the pace among many lenders. A seventh fewer gave the same time, as the columns' waits stayed or grew. Longer batches made *more* sends, perhaps because their buffers were refused.

**Larger slabs are the one lead,** from a single run, which reported no lost lender. They cut the parts, each of which costs the job about 0.6 µs and the lender a stall. They were not kept, because room for repair comes in whole slabs,
and the sizing rule was not checked with them. A lender that prefetches across the parts of a request would get some of that gain without them.

## Not built

A lender that completes a probe; and stragglers that ride in other threads' sends, which this page gives less reason to expect much from.

## Hot slabs

The outside scenario `hot-slab` held at 72056f73, on seed 1. But it met no hot spot: its lenders are never [saturated](store-hot-means-saturated.md), so it probably no longer tests extra copies. 
`bench/fleet/hot --cases one-minute --defences balancing` ran once, on 16 cores of a shared Xeon. **The hot lenders are still relieved, but the run missed its marks:**

| Skew | The busiest lender's share | Speed in the first three steps of 5 s | The reads took |
|---|---|---|---|
| One key | 0.9% | 22%, 72%, 100% | 1.09x |
| A range | 1.0% | 20%, 69%, 93% | **1.32x** |

Other work came to the same cores near the end. The range's last four steps ran at about half speed, and so did the even reads after them: 595 MB/s, from 1,246. So the links were not 90% full, and it needs a run on a quiet machine.
