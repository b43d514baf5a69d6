# Look-ahead, when threads cut a sweep into short chunks

**The problem.** Under 1% of prefetched bytes should go unused. With 16 threads, `--mb 512` and 128 MiB local, the rollup dropped 7%,
pagerank 9% and the join 65%. The figures here are from single runs on a busy machine; the shares vary little, the times a lot.

| Unused | rollup | pagerank | join |
|---|---|---|---|
| at first | 7.1% | 8.9% | 65% |
| with borders | 0.1-0.2% | 2.4-2.6% | 56-64% |
| and shared frames | | | 16% |
| and lead times and bookings, in [forty jobs at once](fleet-on-one-machine.md) | 0.05% | 1.04% | 2.5-3.6% |

**Borders.** A stream cannot take its end from its loop, for real code works in short batches, and look-ahead has to run on past those.
But a chunk ends where another thread's begins. So each section remembers where its streams have lately begun, and none looks past such a
border until its loop goes there. Learning the length of runs, which streams did already, does not help a thread that has only one in a sweep.

**Shared frames.** The join's streams fetched four times what they used, but hardly ever jumped: they were being destroyed.

- *A wrong guess:* that the three loops of a batch were nests of their own, and took each other's memory. The rule that empties a thread's
  other frames did fire 7,000 times. Letting frames that take turns hold twice as much changed nothing (56-61%), and was dropped.
- *The cause:* the batch is one nest, but inlining had made two copies of it, for the two halves of a recursive split. A thread that works
  through adjacent leaves goes from one copy to the other, and each had a frame of its own, which began from nothing.

Nests that fetch into buffers now share a frame if their descriptions are equal. The probe's streams fetch 340 MB where they fetched 1,130, and it took 4-11 s in five runs
of six, against 11-44 s. In the sixth it took 36 s, faulting lines in and out of a budget that is too tight for 16 threads.

Over half of what was then left was whole lines of 2 MiB, of which a thread's share of this budget is three. The rest was the end of each
stolen range, which has no border yet when it is fetched. The next two changes were not measured apart.

**Lead times.** What a stream holds ahead is lost whenever another thread steals the rest of its run, so it should hold no more than it needs.
It now fetches only what its loop will reach in 8 ms, or in four times its longest recent wait. A quick loop or a slow network gets the whole ring as
before, and a probe that spends its time on gathers gets one short line.

**Bookings.** A prefetched line that nobody had used for half a second counted as abandoned, and with sixteen threads on few cores many were only late.
A tile now *books* the lines that it is on its way to, and no prefetch takes the place of a booked one. A nest whose tiles already
exceed their thread's share of a crowded cache fetches nothing ahead, and neither do faults in a line that a tile holds.

**What is left.** In all, the three jobs meet the mark, but two of them alone do not. In a trace of one join, 7 of its 11-15 MB were the ends of its staged bins:
vectors of about 100 KB, read once in lines of at least 16 KiB. In one of pagerank, 21 of 25 MB were the two streams of its dynamically scheduled loop.

The share counts the lines of streams, tiles, residents and faults. It leaves out the windows of gathers, which are two thirds of what the join fetches:
nothing counts how much of those is used.

**What borders and shared frames cost.** Nothing that could be measured. Four threads, 2 GiB in 164 MiB, on quiet machines, with and without both in turn; medians:

| | Runs of each | Without | With |
|---|---|---|---|
| join | 6 | 6.27 s | 5.75 s |
| rollup | 6 | 4.06 s | 3.98 s |
| pagerank | 6 | 3.48 s | 3.69 s |
| pagerank again, on four machines | 10 on each | 4.77, 4.06, 4.10, 4.53 s | 4.83, 3.97, 4.04, 4.55 s |
