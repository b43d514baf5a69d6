# A hot lender is one that is saturated

**Problem.** A lender was hot at five times the mean load of all. Among 120 lenders, that is true of every lender of an object that lies on 16.
So the balancer scattered `join`'s index, whose lenders were half idle, and each round then asked up to a hundred lenders: see [the study](reads-among-many-lenders.md).
The rule also missed a lender whose link was full at less than five times the mean.

**Now** a lender is hot if it says that it is saturated, and serves over twice the mean. A worker is saturated if its core or its link was in use for two thirds of a quarter of a second.
A real link's speed is unknown, so a worker watches one reply at a time, and counts the time for which that is still queued for the network card.
And a round groups its requests among any number of copies.

| Option | Against it |
|---|---|
| Compare with the mean of the lenders in use | A job with one hot slab uses two lenders, and they are equal. |
| The queue's delay, which every reply carries already | It needs a threshold in time. Sixteen threads that saturate a lender with page faults wait 0.2 ms, and an unsaturated join's rounds wait longer. It does not see a real link. |
| The job times its own requests | One that works ahead looks for replies when it suits it, so those times are its own. |
| A new field in each answer | Lenders and jobs of one protocol version would no longer understand each other. |
| **The time of the slowest request, which each answer carries, is above zero** | It was zero below 200 ms, and jobs ignore such short times when they judge silence. So older lenders are relieved only once their requests take that long. |

A bottleneck in a switch shows at neither end's queue, and is not found.

## Figures

The study's `join` on 120 lenders copied 1.7-15 GB, and a run of 8 threads at 8 GiB had copied 12 GB and sent 1.9 million requests when it was stopped after 27 s.
With no slab spread, that job sends 0.64-0.81 million and takes 15-17 s. Those runs had [narrow stripes](store-gathered-objects-stay.md) too, and a job that ignored what lenders said of saturation.

One disturbed run of `bench/fleet/hot` [showed its lenders relieved](sections-fewer-sends.md#hot-slabs). **Not measured yet:** that no lender of `join` says so at the full size; `bench/fleet/skewed` under the new rule; and a real link that is full. Two thirds was chosen on paper.

**A wrong guess:** a round passed over a lender that it was asking anyway, if 128 KiB were queued there. With two batches in flight and the streams' chunks, that was usual, and both copies were asked. Now only the round's own bytes count.

## Where the first ten seconds go

The hot lender's `one-minute`, at full size with TLS on 32 idle cores, **still misses: 1.14x and 1.11x,** with links 86% full. These are its first seconds at 01e3fd62, where the speed without skew is 1,290 MB/s.

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| MB/s | 60 | 50 | 220 | 410 | 520 | 670 | 760 | 830 | 960 | 1,050 |
| Extra copies that exist or have been ordered, of 560 | 16 | 41 | 70 | 116 | 172 | 225 | 289 | 357 | 418 | 467 |

- Noticing takes about a second, and at most two.
- A job's first pull takes 3.9 s on average, as forty share two links. The bytes alone need 3.4 s for the last of them.
- Each further pull takes 0.25 to 0.6 s, where an idle link needs 0.17. A slab gets one copy at a time, and the next begins 4 ms later. **That chain is what could be shortened,** by several new copies in one change. It is the core of the protocol, and was left alone.

Two changes to the lender's turns were tried, in one short run each. The host was disturbed, so the speed without skew was only 1,080 to 1,140 MB/s. Neither was committed.

| | GB read in the first ten seconds, for a key and a range |
|---|---|
| As it is, undisturbed | 5.2 and 5.5 |
| Other jobs' prefetches take turns with a pull | 5.9 and 5.5. It may gain a few tenths of a second, but would slow repairs |
| The oldest pull gets eight turns in a round | 4.1 and 4.6 |

**The cheaper upkeep does not mislead the search here,** by reading. Lenders are asked in turns only if over 128 have nothing of the job's, so among 120 every one is asked in each heartbeat.
In a larger cluster such a lender's `served_bytes` does come in lumps. It holds none of the job's slabs, so none spreads for its sake. The lumps leave the mean as it is over time, but count fewer lenders as in use, so a hot spot can be taken for a merely hot lender.

## Tests

The four tests of `balancing.rs` read one range at a time from lenders that kept up, which is just what must no longer spread. They now fill slow links, and assert what they did before. A fifth holds that a slab keeps two copies otherwise.
The simulator's lenders always say that they are saturated, so slabs still spread among its faults.
