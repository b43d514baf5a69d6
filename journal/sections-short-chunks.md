# Look-ahead, when threads cut a sweep into short chunks

**The problem.** Under 1% of prefetched bytes should go unused. With 16 threads, `--mb 512` and 128 MiB local, the rollup dropped 7%,
pagerank 9% and the join 65%. The figures here are from single runs on a busy machine; the shares vary little, the times a lot.

| Unused | rollup | pagerank | join |
|---|---|---|---|
| at first | 7.1% | 8.9% | 65% |
| with borders | 0.1-0.2% | 2.4-2.6% | 56-64% |
| and shared frames | | | 16% |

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

**What still misses the mark.** In both jobs over half of what is left is whole lines of 2 MiB, which tiles and faults ask for and which are
dropped unused; a thread's share of this budget is three of them. The rest is the end of each stolen range, which has no border yet when it is fetched.

**What it costs.** Nothing that could be measured. Four threads, 2 GiB in 164 MiB, on quiet machines, with and without both changes in turn; medians:

| | Runs of each | Without | With |
|---|---|---|---|
| join | 6 | 6.27 s | 5.75 s |
| rollup | 6 | 4.06 s | 3.98 s |
| pagerank | 6 | 3.48 s | 3.69 s |
| pagerank again, on four machines | 10 on each | 4.77, 4.06, 4.10, 4.53 s | 4.83, 3.97, 4.04, 4.55 s |
