# Where a fault waits, and six changes that gained nothing

## The problem

Stock polars and DuckDB take 2.8 and 3.0 times as long as all-local, and the pager spends three to four times its floor on a gigabyte.
[Earlier](paging-sweeps-and-tables.md) [pages](paging-fewer-round-trips.md) found the profile flat, on machines that hid any gain under a fifth. This time we timed each step of every fault, and ran each change **at the same moment** as the unchanged code, on other cores.
**None gained, and the pager is as it was.** Commit 83b842d1 has the trace and the switches.

Figures are for `bench/jobs/tpch` with tables of scale 2.07, in 440 MiB for polars and 370 for DuckDB. Each had 4 threads on 4 cores, and 4 lenders on 4 more, of a Xeon whose other cores were overloaded. Every answer was right.

## The budget of time

Core-seconds, from one profile of each. DuckDB's is at scale 2.64 in 440 MiB.

| | polars | DuckDB |
|---|---|---|
| All-local: seconds; core-seconds | 3.9; 12.6 | 6.7; 21.6 |
| Far: seconds; four cores' worth | 10.0; 40 | 17.5; 70 |
| The engine's own code | 10.6 | 20.8 |
| Its side of faults; of that, huge pages cleared in vain | 1.1; 0.55 | 2.1; 0.94 |
| `UFFDIO_COPY`; of that, the copy; the kernel's clearing; charging the cgroup | 3.4; 0.3; 0.5; 1.1 | 4.2; 0.4; 0.7; 1.2 |
| Dropping and moving pages | 1.4 | 2.1 |
| TCP | 2.0 | 3.9 |
| Packing and checksums | 2.3 | 2.5 |
| Polling for replies and for faults, about | 2.7 | 7 |
| The rest of the handlers | 4.2 | 7.9 |
| Idle, about; all-local too | 11; 3 | 17; 5 |

| Faults | polars: thousands; µs each | DuckDB |
|---|---|---|
| A run from the lenders, never seen before | 7.4; 454, and 600 more for the rest of its 700 KiB | 28.0; 294, for 180 KiB |
| A run that has come straight back | 3.2; 480 | 10.0; 360 |
| Up to four pages | 5.3; 100 | 7.8; 130 |
| A first store, or a parked page | 4.1; 60 | 15.7; 57 |
| Fresh whole lines that were not ready | 0.4; 600 | 0.9; 550 |
| Those that wait for a write-back | Under 0.1 | 0.7; 1,600 |

Three fifths of a run's wait is its reply, and a quarter is `UFFDIO_COPY`. Waiting for room is 1%. So no item is worth more than a tenth of the run.
With 12 threads on the same 4 lenders both engines were *slower* than with 4, and moved 1.7 times the bytes. The lenders were then the limit, so that says little about 16 threads on 16 lenders.

## What was tried

Each row is one pair of simultaneous runs, unchanged first. Two like runs differ by about 5%, and by more in bytes when the engine's code cannot be paged out.

| Change | polars: seconds; processor seconds; GB read | DuckDB |
|---|---|---|
| A first piece of 8 pages, and a wake-up after each piece | 14.2, 14.4; 33.7, 36.7; 8.6, 9.7. Again: 10.3, 10.5; 29.6, 31.2; 9.4, 9.7 | |
| That, and a fault in the middle of a block also takes the gap before it | | 17.0, 16.9; 49.5, 50.2; 10.5, 10.6 |
| A line comes whole once 224 of its pages are wanted, and another handler brings the next | 11.1, **12.3**; 32.7, 35.9; 9.6, **14.9** | Not in a pair; 15.2 GB for 9.8 |
| Handlers never poll for the next fault | 10.7, **12.1**; 30.1, 31.5; 8.6, 9.3 | 17.1, 17.6; 49.1, 47.4; 10.3, 10.2 |
| No huge pages for the far range, so none is cleared in vain; a line's page table is dropped before a frame moves in | 11.0, **12.6**; 32.2, 37.6 | 16.2, **18.8**; 47.4, 56.2 |
| `--without packing`, one after the other | 10.3, 10.2; 30.3, 29.9 | 14.6, 14.2; 44.2, 41.3 |

The sixth change was for [the stock operations](study-everyday-operations.md), at 2 GiB in about 255 MiB: at least six lines ahead of a sweep unless pages are coming back, and lines mapped writable ahead of a sweep that updates.

| Seconds | Unchanged | Changed |
|---|---|---|
| Group-by, few groups | 2.6, 2.3 | 2.6, 2.3 |
| `sort`, whose faults fell from 3,300 to 2,400 | 5.7, 6.2 | 5.7, 6.2 |
| A sparse product | 7.2 | 6.6 |
| `bincount` | 4.6 | **5.1** |
| Merge | 5.1 | 5.2 |

Those sweeps cost about 0.9 processor seconds for a gigabyte, and their faults are served in 60 to 90 µs. They are near the floor already.

## Wrong guesses

- **That whole lines would pay.** A replay of the traced fetches, at 180 µs a fault, 6 µs a page and 1,200 µs a line, promised a quarter of polars' cost of fetching, for 40% more bytes. It left out that the extra bytes push out others.
  An oracle gains 38% in that replay, for both engines. A line's last filling, its neighbour's and its thread's habit each gained under a tenth for DuckDB.
- **That the clearing in vain was free to remove.** The kernel's time rose by 4 to 7 s. We suspect that huge pages were split on their way in, but did not look.
- **That polling was waste.** Sleeping and waking cost as much.

## What is left

- A clean whole line takes about 450 µs to leave, mostly for the fingerprint of bytes that have gone cold. It guards against a store between the move and the protection, which a kernel that moved pages write-protected would rule out.
- A fault on a page that is being written back waits 1.6 ms, although the bytes are in the frame. That was 5% of DuckDB's stalls with 4 threads, and 18% with 12.
- Small pages cost 3 µs each to get, charge, clear and free. By sums, moving them through a pool would save 1 µs of that with 4 threads, and nothing with 16.
