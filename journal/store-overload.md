# A fleet that is short of cores

**The problem.** The flood's `records`, with 40 jobs and 120 lenders on five cores, fell to 3-7 MB/s. Release 0.2.1 (e301a37) does too. The cores cannot fill the links: at the best rate below, their 150 MB/s would need twelve.
But the work that went into *waiting* grew with the wait. The store's threads took 34% of the cores, and channels' polls another 20%.

| What grew | Now |
|---|---|
| Each quiet connection woke the store's thread, which polled 120 sessions and sent a ping | Only the first of a series wakes it. A lender that has answered within half the patience is not asked |
| That thread woke every 10 ms while any answer was due | It wakes when a timer is near, and lets answers gather for longer where they are slow |
| A waiting channel polled its sockets every 10 ms | It sleeps until its next probe is due |
| A channel with one read in flight always found it late *alone*, and closed its connection | Not if another lender was late within the last second. This has no test |
| A slow job told of a lump or two of reads in a period, took that slab for dominant, and asked all lenders | Slabs are compared after 1 MiB. Calm lenders are compared by their heartbeats |
| A lender woke four times for a reply of 2 KiB | Its turns are as long as it oversleeps, up to 16 KiB |
| It yielded through waits of under 60 µs | On a link too slow to poll for, it sleeps |

One run each, on five cores of a busy machine. The first five rows above were not measured apart.

| MB/s at depth | 0 | 1 | 8 | 64 | 512 | 4,096 | A demand read's worst p99 in the queue, s |
|---|---|---|---|---|---|---|---|
| e301a37, cut off after 45 s | 25 | 31 | 6 | | | | 1.8 |
| 168598a5 | 18 | 23 | 6 | 5 | 7 | 3 | 4.2 |
| The store's five changes | 25 | 54 | 41 | 19 | 31 | 30 | 0.44 |
| And longer turns, which show no gain by themselves | 25 | 61 | 38 | 24 | 26 | 36 | 0.44 |
| And no yields | | 60 | 52 | 51 | | | 0.44 |
| 44a6401d | 22 | 46 | 46 | 46 | 54 | 43 | 2.5 |

The collapse is gone, but on five cores **the marks for throughput and for the wait are still missed**. The full flood was not run again on 32.

**Cost,** by the timers and not measured: a lender that falls silent can be suspected up to 0.3 s later, and a channel hears of it up to 0.2 s later. A dead one resets its connections, as before. A job's lanes still wake every millisecond.

## Two other loads, which still miss

- **`mixed`,** with 6 jobs on 18 lenders: 4.5% of the joins' prefetches went unused, and 2.7% at 168598a5, in one run each. Nothing was aimed at it.
- **The hot lender's load no longer puts its hot slabs on two lenders,** at least with 16 jobs on 120, and at 168598a5 too. They land on a few pairs at random. With links of 40 Mbit/s and 24 s of skew, 168598a5 took 1.46x and 1.14x.
  At 44a6401d the busiest lender once drew 4.8%, and the slabs spread as before. Twice it drew only 3.4% and 2.9%, which is under five times the mean, so nothing moved, and the reads took **2.35x and 1.97x**.
  We take that for the luck of the placement, but have not ruled out that the old false alarms helped. A lower threshold was not tried.
