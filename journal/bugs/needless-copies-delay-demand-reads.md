# Needless copies delay the flood's demand reads

**Found by** the flood's `records`, whose demand reads waited 441 ms at one depth. **It is mended only in part: the mark is still missed.**

**Cause.** That load writes nothing, yet its lenders took in hundreds of MiB: jobs were copying slabs. On a link of 10 Mbit/s a pull's turn takes 52 ms, and a pull 1.7 s.
The long waits came only at depths with such copies. A shortage of cores, the earlier guess, is not the cause: the worst depths used 8 to 13 of 32.

**Two fixes.**

- A slab earned more copies by any reads in its life, and spread as soon as its lender stood out twice. A lender that is being pulled from does stand out. Now only reads while its lender is hot count, and it must still be hot at the next comparison.
  A slab that takes most of a job's reads moves off a hot spot as soon as before.
- When prefetches count as demand, a job's own demand read waited one round for each of them. It now has its own place in the rounds.

Full size, with TLS, on 32 idle cores. Each row is one run, and the mark is twice the first figure.

| A demand read's p99 wait in ms, at depth | 0 | 1 | 8 | 64 | 512 | 4,096 | MiB copied |
|---|---|---|---|---|---|---|---|
| 01e3fd62 | 2.4 | 2.9 | 78 | 882 | 93 | 131 | 264 |
| | 2.1 | 2.9 | 93 | 524 | 220 | 741 | 520 |
| The second fix alone | 2.4 | 2.9 | 4.1 | 262 | 131 | 28 | 272 |
| | 14 | 6.9 | 110 | 524 | 78 | 8.2 | 334 |
| Both | 2.4 | 2.9 | **78** | **66** | 3.4 | 3.4 | 55 |
| | 2.9 | 3.4 | **66** | **12** | 3.4 | 4.1 | 77 |

**What is left.** Copies are still made, mostly at depths 8 and 64. A line that was printed for each slab that spread never appeared in the last two runs, so heat does not seem to order them.
The likely source is [the search for slow lenders](../store-slow-lenders.md), which moves slabs too. That was not shown. Five jobs on 16 lenders copy nothing, and meet the mark even without the fixes.

**Tests.** `only_reads_while_its_lender_is_hot_earn_a_slab_copies`, `a_burst_of_requests_as_the_heat_ends_earns_no_copies` and `a_demand_read_does_not_wait_for_its_jobs_prefetches_that_count_as_demand` fail without the fixes.

**Cost.** Any other hot slab spreads later: by the time that it takes to read it once, and one comparison. `bench/fleet/skewed`, which has such a slab, was not run again. The hot lender's `one-minute` is as it was.
