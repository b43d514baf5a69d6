# A `qsort` of wide rows fetches its pages in batches

**Problem.** glibc sorts rows of over 32 bytes through pointers, and then moves each along its cycle. Once the rows do not fit, [nearly each step is a page fault](bugs/qsort-of-wide-rows-crawls.md).
Four tests had left `make test` for that. [An earlier stand-in](sorts.md) merged the rows themselves, by sweeps, and [was deleted](no-stand-ins-for-sorts.md) because programs could tell.

**Roofline.** An exact sort must give the comparator each row's own address, with the row's whole page mapped, since a stock comparator may read anything. A merge meets its rows at random.
So each level that does not fit costs a page for each row that is absent: 64 times the bytes of a sweep, for rows of 64 bytes. Only the waits can go, and the moves at the end.

## The options

| Option | Verdict |
|---|---|
| Merge the rows by sweeps, or compare copies | Rows that point into themselves are missorted, and so are those whose address picks a key elsewhere. Not built again |
| The same pairs at the same addresses, but several levels at once | It would fetch each row once or twice in all. A comparator that keeps state sees the order, which [has been a bug](bugs/qsorts-copy-shows-its-order.md). Not built |
| Rank each two chunks that fit against each other | No random access at all, but other pairs: a comparator that is no order gives another result. Not built |
| Prove the comparator pure, and then sweep | It serves only tuned programs, and two of the four tests have comparators that look at addresses. Not built |
| Have glibc sort pointers of ours, through a wrapper | It needs two blocks for glibc's one. If the second is refused, glibc silently sorts unstably. Not built |
| Threads that touch the pages ahead | Each page still costs a fault, a round trip and two wakings. Not built |
| **glibc's merges, by the runtime, with each side's next pages fetched in one round** | Chosen |
| For the moves: glibc's cycles, with pages fetched ahead | Each row would cost a page in, and two out. Not built |
| **For the moves: rows change halves until the parts fit** | Chosen. It needs no more memory, and no count, as the places are a permutation. The same function first inverts the order. A row that is in its place is never written |

The block comes from the program's own `malloc`, and has glibc's size. If it is refused, or glibc would not merge, or the array fits, glibc sorts. So it does rows of over 4 KiB, for which one fault costs less than the sweeps.

The thread marks its pages as incoming, as a fault's handler does. A line's epoch alone would not do: it does not move when a dirty line's page is written again, so a page could be
mapped, changed and evicted by others while the stale copy was on its way.

## Measured

Four lenders under TLS, all on four cores of a machine with a load of 150 to 270. A fault took 0.4 to 0.9 ms there. These are single runs, so only the counts are firm.

| Load | Budget | glibc's | Now |
|---|---|---|---|
| 64 MiB of 40-byte rows; 1.4 s locally | 56 MiB | Stopped after 100 s, at 274,633 faults and 2.8 GB | 55 and 49 s; 15,657 faults, 4.9 GB |
| `watched.c`: 128 MiB of 1,023-byte rows, and two small arrays | 48 MiB | Stopped after 138 s, at 146,448 faults and 3.3 GB | 24 and 8 s; 4,284 faults, 1.8 GB |
| The four tests, side by side | 48 MiB | Each over 600 s, at 902e5cdf | 35, 130, 143 and 170 s; beside a build, 93, 146, 168 and 207 s |
| Twelve threads, 192 MiB of 512-byte rows; a load of about 50 | 48 MiB | Stopped after 60 s, at 925,401 faults | 19 s; 180,108 faults |
| A comparator that writes, 36 MiB of such rows; likewise | 48 MiB | 20 s; 99,036 faults | 3.7 s; 25,720 faults |

A profile of the first shows no single cost: `UFFDIO_COPY` has 11% of the job's time, unmapping 13%, the comparator 13%, and the rest is mostly TLS and sockets.

The outside check's `sorts-and-appends` ran twice on the seed that had failed, with every answer right. Beside a build and those four tests on the same cores, one `qsort` took 121 s, which breaks its limit of 120.
With the four cores to itself it held, and its longest `qsort` took 22 s.

## What it costs a sort that fits

A job that fits, and an array of under an eighth of the budget, get glibc's. In between, an array may be wholly local and still come to the runtime.
These are milliseconds of the thread's time for 32 MiB in such a job, in three runs each, alternately with glibc's.

| Rows | glibc's | A merge without branches | With a branch, and each side's rows prefetched by the processor |
|---|---|---|---|
| 40 bytes | 343-415 | 744-848 | 237-271 |
| 256 bytes | 33-49 | 109-139 | 38-52 |
| 4,096 bytes | 4-5 | 10-11 | 9-10 |

We had taken the merge without branches for the quicker. But each comparison then waits for the last one's cache miss, where a guessed branch overlaps them.

## Attempts to break it

With 36 to 192 MiB of 512-byte rows in 48 MiB, the results, the numbers of comparisons and `errno` were the stock build's in each of these cases: a comparator that writes to its rows, one that calls `longjmp`,
one that forks a child that finishes the sort, a timer whose handler reads the rows, another thread that updates random rows meanwhile, and twelve threads that each sort.

## What is left

- It is still tens of times slower than a local sort, for the reason that the roofline gives. The manual says so, and says what to sort instead.
  [`qsort-of-wide-rows-crawls`](../tests/bugs/qsort-of-wide-rows-crawls/run) is expected to fail: 64 MiB of 64-byte rows in a budget of 48 fetch 4.2 GB, and took 19 s against 0.5.
- A second look for a small cure found none. Once the lenders have started, no function has over 5% of that run's profile. Larger batches would save waits, but twelve threads already lose their pages at the present size, so they were not tried.
- Twelve threads in 48 MiB still take about 200,000 faults for 393,000 rows. Probably their pages leave before they are used.
- A comparator that writes to its rows takes a fault for each page, as they are mapped for reading. Keys that lie outside the rows are not fetched.
- The thread waits for each batch, and compares nothing meanwhile.
- A second copy of the C library, as from `dlmopen`, sorts by itself.
