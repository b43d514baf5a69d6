# Thrashing is measured, and not estimated

## The problem

The warning, `--max-thrashing` and `--local-memory-max` all went by one ratio: time in Farside to time in the program's own code. It took the latter for the job's time in local memory,
and [was wrong by a factor of forty](bugs/healthy-job-is-ended-for-thrashing.md) for a tuned scan. A loop over packed fields in a warm buffer does in 0.7 ns what costs it 13 ns in wide rows. It was wrong the other way for a chase of pointers, where the figure stopped at 100.

## Options

| Option | Outcome |
|---|---|
| Charge each buffered row and new page its local cost, and keep the figure | Not chosen. That cost is between 0.1 and 13 ns a byte, by the field's width, the stride and the machine. No figure would be within a factor of two |
| Time the original version now and then | Not built: it would run on page faults, which is what we are trying to judge |
| Never count waits for prefetches | Not enough: a stock sweep waits in page faults, and a chain of pointers waits for prefetches of one address each |
| Count only what is fetched piecemeal, against all the rest of the wall time | **Chosen.** It needs no local time: a job that thrashes would be three times as quick if only those trips were free |

## The design

Each kind of cost is *bulk* or *piecemeal*, by the bytes that it has moved since the last report. Bulk, sleep and the program's own code are *healthy*. The old ratios stay, but apply to piecemeal time against healthy time.

Measured in 48 MiB with TLS, on crowded cores:

| Job | Bytes for each fault | Share of time in faults |
|---|---|---|
| A chase of pointers | 4.2 KiB | 88% |
| A chase whose pages look alike | 5.7 to 9 KiB | 85% |
| A sweep | 1.9 MiB | 82% |

So the line between them, 128 KiB, has a factor of over ten on each side. The lines for rounds and for Farside's own time are reasoned, not measured.

The warning now prints the share of the time that went to far memory. An estimate of local time remains for one use: the single notice of a job that is slow in bulk.
It errs on the long side, with 8 ns for each buffered byte. So a tuned job that only waits for its link says nothing above about 40 MB/s a thread.

## Wrong guesses

- The first version read the counts of faults and rounds from the samples, which have only times. Every job then seemed to move in bulk, and five tests of real thrashers hung.
- That showed that two older conditions had never held either. The correction for code that uses sectors looked at those counts, and at sections that a report lacks. A report now carries the two sums.
- The second version divided by the average number of busy threads. A test from outside ended a pool of 100 threads that each slept for 96% of the time, as their waits added up to 82% of one.
  It now divides by all the threads that used far memory since the last report,
  as far as they [lived at one time](bugs/new-threads-hide-thrashing.md).

## What it gives up

- Threads that take turns at one lock around a thrashing table, as Python's do, seem to sleep. Such a job is not called thrashing.
- A sweep that would fit in a slightly larger budget is not given that.
- The general tier moves its sectors in bulk, so `--max-thrashing` does not end it.
- A thread that has faulted, and whose handler waits for a core, seems to sleep. On crowded cores that was 14% of a chase's time, and it errs towards leaving a job alone.
