# Paging by the run

## The problem

Stock DuckDB and polars get all their data by faults. On `bench/jobs/tpch` at 8 GiB in 655 MiB they took 4.8 and 5.4 times as long as all-local.
Only a whole line had an age, while their data lies in extents of 20 KiB to 1.8 MiB among unrelated ones. So hot pages left with cold neighbours,
and a line with a few busy pages came back whole and was written whole.

**The roofline** is in bytes. Replaying a trace of every page touched, in the same memory, gives these GB for one copy. At about a processor second for each GB,
least recently used (LRU) pages would take 1.35 to 1.5 times as long as all-local.

| | DuckDB: read, written | polars: read, written |
|---|---|---|
| Pages, optimal | 5.5, 9.0 | 8.4, 9.7 |
| Pages, LRU | 9.7, 10.6 | 13.2, 9.3 |
| A throwaway pager in C, which knew nothing of forks or syncs | 17, 12.5 | 14.3, 10.2 |
| By the line, as before | 32.5, 27 | 31, 19 |

## The design

The policy is in [`governor::paging`](../crates/governor/src/paging/mod.rs), and has no clock or I/O.

- **Runs have ages.** A split line is queued once for each of three heats, by its oldest run of that heat. The queues stay as short as the number of lines, and hold nothing stale.
- **Heat comes from ghosts.** A page that is wanted back within one budget's worth of evictions gains a degree, and each degree keeps it eight times as long.
- **A line writes some pages and serves the others.** The state says what is mapped, and a flag says that a write-back is in flight. The model check covers both.
- **A line that has just left is copied back by the run,** from its frame. That frame is valid while the line's epoch stands, as a fetch is, so the protocol does not know of it.
- **A fetch ends where the pages stop looking alike.** A line keeps a byte for each page. The handler asks for the extent at once, and wakes the thread after the first run.
- **Whole lines remain** for fresh memory, for loops' hints, and for sweeps of over 4 MiB (less in a small budget).

## What each step gave

One run each, with lenders on the job's own cores, so only the counts mean anything. GB for one copy, and thousands of faults. Each row includes those above it.

| | DuckDB: read, written, faults | polars |
|---|---|---|
| Before | 32.5, 27, 356 | 31, 19, 158 |
| The design above, but with whole lines after 1 MiB and for hot lines | 24.6, 18.9, 324 | 28.8, 16.7, 321 |
| Sweeps only after 4 MiB; for DuckDB also no rule for hot lines | 21.7, 17.1, 429 | 20.5, 14.6, 331 |
| A dense line comes in aligned runs of 64 pages, not whole; a first store unprotects its whole run | 22.5, 18.5, 215 | 15.1, 12.3, 113 |

The steps within a row were not measured apart.

## Where the first steps left it

**The mark of 2.5 times is not met, and DuckDB still reads over 20 GB and writes over 14.** These are three runs of a34bfd64, with both engines and their all-local runs side by side
on a 32-core machine, each on cores of its own. They are the sums of the phases, on one seed, against normal pages. The host held back 18 and 7 core-seconds in the first two. Every answer was right.

| | Seconds, far and all-local | Slowdown | GB read | GB written |
|---|---|---|---|---|
| DuckDB | 46.5, 13.9; 41.5, 13.1; 36.1, 11.0 | 3.35, 3.16, 3.27 | 21.1-21.7 | 17.6-18.2 |
| polars | 37.9, 9.6; 33.3, 9.5; 28.0, 8.2 | 3.95, 3.49, 3.40 | 16.7-17.3 | 13.5-14.1 |

The commit before it did not start on that machine, presumably because of how we built it, so the gain in time is known only from a busy machine, with the lenders on the job's cores and one more.
There DuckDB went from 51.7 and 45.8 s to 42.3 and 38.0, and polars from 34.0 and 36.6 s to 24.0 and 25.7, alternately. The older side was b04d77c8, which also lacks packed writes and bundled reads.
The core jobs' counts have not moved. The corpus was not run.

## What failed

- **Finer eviction hardly helped DuckDB,** which read 22.1 GB and wrote 18.3. Taking only runs of 7/8 of the oldest's age gave 21.4 and 17.9; a reserve of 1/48 of the budget as well, 21.7 and 17.6; ghosts that
  last twice as long as well, 22.1 and 18.3 (one run each). None was kept.
- **The guard against thrashing costs polars** about 2 GB read and 1 written, to judge by the run before it was added. Its gain, where a table cannot fit, was shown only in the throwaway pager.
- **A first store unprotected only its page,** or twice its history. That made 171,000 of DuckDB's faults, and 98,000 of polars'. The whole run costs DuckDB about 1 GB more of writes.
- **A guard against thrashing that counted faults** kept itself on, as each run that it refused became many more faults of the same kind: 391,000 faults for 215,000. It now counts pages.
- **A draft lost a hole** that was punched while other pages of its line were being written back, so freed pages read as their old bytes. The model has no such step, as it is in the cache's
  bookkeeping. We found it by reading, and `crates/cache/tests/runs.rs` fails on that draft.

## Second steps

We recorded the order of each engine's touches at 6 GiB, and replayed that in 400 MiB, at a second for each trial. That replay also had spares, sweeps and each option below, which the
[committed one](../crates/governor/examples/replay_paging.rs) lacks. *Cost* is an estimate in seconds: 110 µs for a round trip, 40 for a local fault, 1.3 s for a GB read and 0.7 for one written or copied.
Differences under 1 are chance.

| Each by itself | DuckDB: cost; GB read, written | polars | Built |
|---|---|---|---|
| With known zeros, a look for each page, and freed pages dropped | 38.2; 11.9, 10.1 | 29.9; 10.8, 8.3 | |
| Without known zeros | 44.1; 13.9, 11.6 | 30.7; 11.3, 8.7 | [Yes](../crates/cache/src/lines/zeros.rs) |
| Freed pages that are mapped stay, as they do today | 39.9; 12.3, 10.1 | 30.0; 10.3, 8.4 | Dropping them is not |
| Up to 256 pages of an extent at once, not 128 | 38.5; 12.0, 10.1 | 29.2; 10.9, 8.4 | Yes |
| Dirty runs parked in 4% of the memory, and half the reserve | 37.9; 11.4, 9.2 | 28.8; 10.5, 7.8 | No |
| The same in 8% | 39.3; 11.4, 8.9 | 28.6; 10.4, 7.7 | No |
| Also fetching the line's extents that look like those in demand | 37.5; 11.9, 10.1 | 29.8; 11.0, 8.4 | No |

- **A wrong guess:** we took parking for the reason why the throwaway pager wrote less. It saves 6 to 11% of the writes, and costs as much in faults. That pager also moved no zeros.
- **Mapping every spare whole** costs DuckDB 64. So a line is mapped whole only once lone faults have filled half of it, and only for a thread that hardly ever reads on.
  With the usual measure of "reads on", DuckDB wrote a tenth more; asking that the line be hot as well left the table below 1.2 times as slow as at e301a37.
- **Half the reserve** gives 0.4 to 2 for DuckDB. Other heats, ghosts' ages and least runs gave nothing.
- **More memory:** from 200 to 1,200 MiB in nine steps, DuckDB's cost falls each time, from 235 to 19. That of polars falls from 50 to 16, but rises by 3% between 450 and 500.
- A split line whose pages were all dirty was collapsed before it left, as the kernel might have joined them. That took up to 1.6 s of DuckDB's handlers at 4 GiB. It is now marked so that the kernel cannot.

On a quiet machine, one run each. The first two are by `bench/slowdown`; the others are sums of phases, and those with 16 threads ran under `perf`. They lack the last rule for tables and the spinning lock below.

| | Slowdown | GB read, written |
|---|---|---|
| DuckDB, 8 GiB, 4 threads | 2.99 | 18.4, 16.6 |
| polars | 3.30 | 17.3, 14.2 |
| DuckDB, 16 GiB, 16 threads | 3.7 | 52, 42 |
| polars | 7.1 | 50, 29 |
| A join and groups in pandas; a many-to-many join; numpy's sort. 4 GiB, with making the input | 1.5; 3.0; 1.3 | |

**The hot table** of the last section now takes 1.71, 1.61 and 1.39 s against 1.86, 1.53 and 1.53 at e301a37; 1.92, 1.69 and 1.95 against 2.09, 2.11 and 2.07; and 3.66, 3.67 and 3.52 against 4.57, 4.26 and 3.86.
Those are alternate runs on a busy machine.

### The cliff in joins with a large table

Two scripts join orders with a tenth as many customers, at 2 GiB. These are thousands of round trips in the replay; 95 MiB stand for 8% local, and 440 for 25%.

| | 95 MiB | 150 | 220 | 440 | GB read at 95 and 440 | The same by optimal pages |
|---|---|---|---|---|---|---|
| DuckDB | 420 | 39 | 21 | 13 | 20.6, 1.8 | 2.6, 0.3 |
| polars | 1,445 | 639 | 194 | 8 | 38.2, 3.1 | 6.5, 0.6 |

An oracle reads nine to eleven times as much in the smaller memory, and we read twelve times as much. So the cliff is a table that does not fit, and no eviction removes it.
A trace has each page once in an epoch, so it understates both sides of a thrashing run.

### What did not move the time

Commit dda269f9 has these as switches. Four settings ran side by side at 5 GiB, one of them the default, on a host that was short of processors. None was over a tenth faster than its default, though in two of the six rounds DuckDB was stopped at 50 s:
one handler for each core, pinned or not; handlers at idle or batch priority, or with short slices; polling for 0 or 3 ms; no packing; dropping clean runs while a reply is on its way; and asking in pieces of 16 or 32 pages.
Asking for nothing ahead cost polars 13%.

The profile is flat. Of DuckDB's 60 core-seconds at 4 GiB on three cores, the engine has 16, idling 12, polling about 9, copying, unmapping and TLB flushes 8, sockets 4, the codec 2, and huge pages that the kernel clears in vain 1.
With 16 threads the cores idle for 55% of the time, and futexes take 2%. So locks now spin before they sleep, and a fault takes the budget's less often. That was not timed.

## What is left

- **The marks in time.** A fault stalls its thread for 0.4 to 0.65 ms on average, of which copying is a tenth. We did not find where the rest goes with 16 threads; wake-ups of idle virtual processors are the suspect.
- With 16 threads each has half as much memory, and three times the bytes move for twice the data.
- **Freed pages that are mapped are zeroed in place,** and a freed line's zeros are written when it is used again. Pages that were only made writable are written too: a tenth of DuckDB's writes.
- A fault on a line that is being written back waits for that, and every fault still takes the budget's lock.

## Mapped files

A 350 MiB file that had been summed once left the heap 8 MiB of a budget of 128, and a small group-by then took 14.2 s. The janitor now pages out data files that have taken half of the budget
while the heap is being evicted, and that step takes 0.06 s (one run each).

`MADV_DONTNEED` would keep the page cache, and so make a second reading cheap. But it destroys private pages that were written, and anything that the program maps there after our look.
`MADV_PAGEOUT` changes no byte wherever it lands. Its price is that a file in constant use comes from the disk again, hence the high threshold.

The threshold was not enough. An 80 MiB file that was summed 40 times, beside one pass over a heap of 300 MiB in a budget of 128, was read from the disk almost every time: 2,932 MiB, where e301a37 read nothing.
Now [the heap's evictions must pay](../crates/governor/src/paging/files.rs) for each page-out once more has gone than is mapped, and that program reads 231 MiB. A file of 600 MiB that is read once
is treated as before: 480 MiB from the disk against 500, and a peak of 125 MiB against 123 (one run each). Charging every page-out would be simpler, but such a file would then outgrow the budget.

## A second person's attempts to break it

None gave a wrong word or a hang. All ran through `farside run`, on a busy machine.

| Attempt | Amount |
|---|---|
| The heap fuzzer on new seeds, stock and tuned, also with children left at an exit or `exec`; a lender killed or paused in each run | 207 runs, 105 kills, 102 pauses, 907 forks |
| Up to 16 threads that store to and check interleaved runs of the same lines, among `madvise`, `mprotect`, `mlock`, forks and syncs; lenders paused or killed | 11 runs, 3 of them tuned |
| The same while syncs fail, as one of two lenders is paused for longer than the timeout | 6 runs; 3 went on after 30 failed syncs in all, and 3 ended with status 69 |
| A block is freed or unmapped straight after a read that starts reading ahead | 3,360 times |
| All lenders paused for 6 s with a full budget of 96 MiB | 2 runs, whose resident size peaked at 86 MiB |
| Mapped files that are private and written, shared, partly locked, or executable | one run each |

The runs that ended with 69 had forks or tuned loops. Presumably a copy for a child or a drain failed, which no sync reports.

By reading, a run's eviction cannot move part of a huge page. A split line can be one only when all of its pages are dirty, and it then goes through the same checked split as any other partial move.
That case was not run, as it could hang the kernel. A fault's second run is read as a demand, so its failure ends the job although the program may never want those pages.

**A hot table beside a scan became slower, until [the second steps](#second-steps).** An untuned thread scans an array twice, and adds each word to a random place in a table that fits the budget.
These are three alternate runs against e301a37, with the lenders on the job's five cores. The counts are from three other runs, and for the smallest table from one.

| Table, array, budget (MiB) | Seconds | Seconds at e301a37 | Thousands of faults, now and then | MiB read, now and then |
|---|---|---|---|---|
| 48, 400, 128 | 2.14, 1.79, 1.89 | 1.35, 1.49, 1.42 | 1.2; 0.8 | 864; 810 |
| 80, 400, 128 | 2.79, 2.99, 2.70 | 1.85, 1.95, 2.14 | 7.5-8.5; 1.2-1.3 | 1,100-1,176; 832-838 |
| 200, 800, 400 | 4.91, 4.85, 3.94 | 3.38, 3.55, 3.37 | 3.4-14.1; 1.9-2.0 | 1,763-1,968; 1,689-1,711 |

It writes 8 to 25% less. On a far more crowded machine single runs took up to four times as long. The likely cause is that a table's line used to come back whole from its spare, by one fault and as a huge page.
It now takes eight faults and stays in small pages, and its runs later leave with no spare to come back from.

## Attempts to break the second steps

Two things broke: [the queues, under a coarse clock](bugs/line-stays-in-its-old-queue.md), and [tables, under many cursors](bugs/many-cursors-make-tables.md). Nothing gave a wrong word or lost a wake-up.

| Attempt | Amount |
|---|---|
| [`relay_race.cpp`](../tests/programs/relay_race.cpp) and a variant, stock and tuned: zeros made and ended by drains, sectors, sorts, system calls, forks, `mremap` and reuse, and four threads faulting on the same pages. In most runs all lenders were paused or cut off many times a second, and in some one was killed every 5 s | 22 runs |
| Pages change to and from zeros around a sync that fails, and then a lender is killed | one run, with two such syncs |
| Split lines that are all dirty, beside `fork` and `mprotect` of a part, under the same faults | 2 runs; 1,822 lines were seen with the mark against huge pages |

These programs gave wrong answers when we made drains, sectors or failed writes keep the known zeros. Not tried: lines that a device holds, swap, and more all-dirty lines than may be marked.
