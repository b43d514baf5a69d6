# Evicting side by side, and parking dirty pages

## The problem

Stock DuckDB and polars took 3.0 and 3.3 times as long as all-local with 4 threads, and 3.7 and 7.1 times with 16. The marks are 2.5 and 3.

Figures are for `bench/jobs/tpch` at 2.5 GiB in 400 MiB, with 3 threads on 3 cores, unless it says otherwise. One setting took from 9.5 to 13 s on that busy machine, so **believe the counts.** Bytes vary by 3%.

**The roofline.** DuckDB's reports take 14.7 core-seconds. The engine has 4.1 of those, copying pages in 2.3, dropping them 1.4, writing 1.8, asking and receiving 1.5, and waking and the rest about 2.
So with few threads the cores are nearly full, and only fewer bytes gain much. LRU on pages would move about 60% of them.

## What was kept

**Threads evict different lines.** A line kept its place in the queue until its pages had gone. So all threads that wanted room chose that line and waited for its lock, and a job evicted one line at a time, however many cores it had.

**Slots without a page table are kept for huge pages.** Making a new one locks the address space for writing six times.

**Dirty pages are [parked](../crates/cache/src/eviction/parking.rs).** Every write-back also took that lock, to wait for debuggers' copies. Dropping pages holds it for reading, and so does each woken fault: with only three threads,
a quarter of those waits slept, and faults slept behind them. Parked pages share one wait, and those that are in use come back.

| Each step by itself | | DuckDB | polars |
|---|---|---|---|
| Different lines | Seconds of handlers in eviction | 6.2 to 3.5 | 5.6 to 3.0 |
| | Bytes mapped in a second | 2-3% more | 1-2% more |
| Slots | New slots | 800 to 100 | 600 to 100 |
| Parking, before the hottest pages were excepted | Waits for the lock | 4,500 to 800 | 3,100 to 500 |
| | MiB read | 5,127 to 4,863 | 4,615 to 3,958 |
| | MiB written | 4,627 to 4,226 | 3,894 to 3,418 |
| | Thousands of faults | 49 to 42 | 20 to 17 |

| All, against 168598a5 | Seconds | MiB read | MiB written | Thousands of faults |
|---|---|---|---|---|
| DuckDB in 270 MiB | 17.3 to 17.0 | 7,978 to 7,736 | 5,884 to 5,231 | 99 to 90 |
| polars, 16 threads on the 3 cores | 13.0 to 11.9 | 7,627 to 7,004 | 5,590 to 5,060 | 99 to 62 |
| **Not tuned to:** groups and a join in pyarrow, in 300 MiB | 22.1, 25.3 to 22.3, 16.4 | The same | The same | 213, 344 to 300, 256 |
| **Not tuned to:** numpy's sort, 2 GiB in 200 MiB | 17.7 to 17.8 | The same | The same | 28 to 26 |
| Orders in polars, in 328 MiB | Not comparable | 7,846 to 7,371 | 4,248 to 3,800 | 75 to **81** |
| Orders in DuckDB, in 328 MiB | Not comparable | 4,130 to **4,500** | 3,935 to 3,724 | 38 to **46** |

**No gain in time is proved.** Three alternate runs of 58ecbde0 and b2b8c719 on 32 cores met a host that withheld 100 to 410 core-seconds from each, and five of the six were stopped at 60 s.
The sixth, of b2b8c719, was the least disturbed, and was right. DuckDB at 8 GiB took 44.6 s against 14.1, read 18.5 GB and wrote 14.2. With 16 threads at 16 GiB polars took 41.5 s against 7.0, read 52.8 and wrote 25.3.

## What failed

**Hiding a fault's wait.** Commit 47bb490c switches each of these on and off every 17 ms within one run of DuckDB, and compares the bytes mapped. That is good to about 3%, even on a busy machine.
Finishing a write-back before the next fault gave +1%, and before sleeping -5%. Never polling gave 0, and polling for 2 ms -1%. Dropping a run while a reply is on its way gave -4%, and mapping a reply in pieces of 15 pages 0.

| Also tried, on DuckDB | Result |
|---|---|
| Keeping parked pages until they are an eighth of the mapped ones | They stay for ever while the job only reads. In 270 MiB, over 176,000 faults for 99,000 |
| Parking the hottest pages too, in 270 MiB | 159,000 faults: a table that cannot fit always comes straight back |
| Giving no heat to pages that come back | 158,000 faults |
| Taking back all of a line's parked pages at a fault | 20,500 moves for 12,400 |
| Parking for twice as long; cleaning up to 8 lines ahead at once, not 2 | No change |
| Mapping at most 16 pages of zeros at once | 11% more faults, and the same bytes |

## Two suspected regressions

**numpy's `_core` suite crawls at e301a37 too.** With all tests collected, pytest's heap is 450 MB, and Python's collector walks that in 192 MiB. Side by side, e301a37 and 168598a5 both stood in `test_arrayprint.py`'s `test_refcount`
after three minutes, and had done about 2,370 and 2,400 tests when we stopped them at 266 s. The newer had read 2.6 GB, and the older 5.4.

**A job needs no more of the lenders' memory.** On four lenders of 1,500 MiB, e301a37 and this code grant the same: 2,192 MiB in blocks of 256 KiB, 2,190 in blocks of 10 MiB, and 2,172 in growing mappings.
DuckDB's own peak varies from 3,410 to 3,770 MiB between runs, which explains a rare refusal at a cluster's limit.

## What is left

- The marks in time, and DuckDB's 14 GB by a little.
- **The joins of orders still thrash at 8% local.** At 3.5 GiB in 287 MiB neither had ended after 80 s, where all-local takes 9 and 16. At 2.5 GiB in 328 and 420 MiB, polars takes 81 and 30 thousand faults, and DuckDB 46 and 24.
- A thread that waits for room sends all parked pages, so a quick sweep parks few.
- Clean whole lines, loops' lines and the hottest pages still take the address space's lock each time.
- A file of 350 MiB that is summed once in a budget of 128 no longer slows the heap, but the job peaked at 176 MiB before the file was paged out.
