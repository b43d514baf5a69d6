# The address space's lock, and the pager with 16 threads

## The problem

Stock polars and DuckDB lose more with 16 threads than with 4. [Earlier pages](paging-side-by-side.md) suspected the address space's lock, and had only profiles of the time *on* a processor.
This time we recorded every switch of threads too. **The suspect is real on a crowded host, and worth at most a tenth on a quiet one. Nothing was kept.**

polars at 4 GiB in 600 MiB, with 10 threads on 10 cores and 6 lenders, on a Xeon whose other cores were overloaded. The run took 8.3 s, and its threads stood in faults for about 40 s in all.

| Handlers asleep | Seconds | Times | µs each |
|---|---|---|---|
| For the lock, to read: dropping pages, protecting them, scanning the page map | 5.7 | 4,700 | 1,200 |
| For the lock, to write: [the wait for remote copies](bugs/remote-write-lands-in-an-evicted-page.md) | 2.1 | 2,000 | 1,050 |
| For our own locks, many of which are held across those | 4.6 | 8,600 | 540 |
| For replies | 5.1 | 15,700 | 330 |
| For write-backs | 1.7 | 7,200 | 240 |

A writer that sleeps holds up every later reader until it has a core again. Of 3,400 such waits, 1,470 came from threads that lacked room, which park nothing.
Another 1,170 were for cleaned pages that are never parked, such as the hottest. Clean whole lines made 120, freed lines 130, and parked pages only 100.

## What was tried

Commits 8d432b61 and 1ce2b8cd have these as switches.

| Change | Why it is safe |
|---|---|
| A. A clean line waits only for copies from before it was protected, and its frame waits again when it is next filled | A remote write finds no protected page |
| B. The hottest pages wait unsent, and cannot come back, until another wait has covered them | They are parked, to the protocol |
| C. Handlers that lack room park too | Likewise |
| D. Only the two handlers that have served a fault last poll for the next | Each poll takes a spinlock that every fault needs |

A, B and C together cut the waits in 20 s from 6,900 to 1,400 for the corpus's `rolling`, from 4,700 to 1,400 for `merge_join`, and from 5,000 to 1,400 for `wide_table`, all untuned.

Seconds on a quiet EPYC, at 8 GiB in 1,000 MiB, with 16 threads and 16 lenders, in turn. Every run printed the same answer.

| | Unchanged | No wait at all, which is unsafe | A, B and C | And D |
|---|---|---|---|---|
| polars | 22.1\*, 13.4, 13.9 | 13.4, 12.0, 13.2 | 13.0, 12.6, 13.5 | 13.0, 12.1, 13.7 |
| Its processor seconds in the kernel | 82\*, 69, 75 | 74, 61, 74 | 74, 68, 77 | 72, 64, 74 |
| DuckDB | 29.7\*, 20.1, 21.1 | | 20.5, 20.7, 20.0 | |
| Tuned `join`, at 8% local | 9.4, 10.3, 8.5 | | 9.4, 10.0, 9.3 | |

\* The first run of its kind on a new machine, with nearly twice the user time. It says nothing of the change. `pagerank` and the untuned programs gave no figures there.

On the Xeon, with 10 threads at 1 GiB in 160 MiB, `rolling` took 3.0, 3.2 and 3.3 s unchanged, and 3.0, 3.2 and 3.8 with A, B and C. `wide_table` took 2.9, 3.0 and 3.5 against 3.0, 3.2 and 3.2.
polars took 9.8 and 6.1 s against 5.8 and 9.1, as the host's load came and went. With A and B alone it took twice the faults in one run of two. The changes were not timed apart otherwise.

So the gain is 3 to 6% for polars, within the spread, and none for the others. That does not pay for a third state of dirty pages.

## Wrong guesses

- **That a third of the stalls in a profile is a third of the stalls anywhere.** Sleeps of a millisecond for a lock that is held for microseconds measured how long the host took to run a woken core.
- **That pandas' `read_parquet` had become slower.** At 2 GiB in 262 MiB, 72056f73 took 1.2, 1.2 and 1.1 s, and 0c93a12f 1.7, 2.3 and 1.2, alternately. They moved the same bytes by the same number of faults,
  for 5.6 to 5.9 processor seconds against 5.9 to 7.6. That neither shows a loss nor rules one out, and we found no cause.

## What is left

**With 16 threads the kernel takes 2 processor seconds for a gigabyte, and with 4 it takes 0.9.** That is 70 of polars' 120, and 110 of DuckDB's 190. From 4 threads to 10 on the Xeon, for the same bytes, these grew most:

| Processor seconds | 4 threads | 10 |
|---|---|---|
| Waiting for other cores to flush their TLBs | 0.3 or less | 2.3 |
| Reading the userfaultfd, mostly in vain | 0.3 | 1.4 |
| Polling by `sched_yield` | 0.7 | 1.6 |
| The kernel's spinlocks, in moves, copies and faults | Under 0.3 | 0.9 |

So shoot-downs come next. A run costs one for each gap that is dropped, and one for each move. Recent kernels flush once for all the ranges of one `process_madvise`, which would serve a batch of clean victims.

With 4 threads no item is over a seventh: `UFFDIO_COPY` and moves take 4.8 of polars' 36 processor seconds, packing and checksums 2.7, TCP 2.5, dropping pages 1.5, huge pages cleared in vain 0.7, and the janitor 0.7.
The first pass of the packer and the sample of each page's look miss the cache, for 0.9 together; a prefetch might save half of that.
