# Sweeps that never got whole lines, and tables in small pages

## The problem

The pager spent 1.7 to 2.6 processor seconds on a gigabyte, where the floor is about 0.55. [The study](study-everyday-operations.md) found the engines' profile flat.
So we traced every event of every line instead, with a throwaway patch. Figures are single runs on eight reserved cores of a crowded machine, so **believe the counts.**
The operations are that study's, stock, at 2 GiB in 262 MiB.

## Half of a plain sweep went by runs

A sweep gets whole lines, which move as huge pages. It is known by a fault at a line's edge, with enough mapped behind it. But a stream begins in runs, and a run that reaches its line's end
[goes on into the next](paging-fewer-round-trips.md). Then no fault ever falls on an edge, and the stream stays in runs for gigabytes: each page is allocated, cleared, copied and freed.
Which way a stream went was a race, which is why earlier runs of one job differed so much.

A run now stops at the edge once the stream is long enough to be a sweep.

| By itself | GB mapped by runs | Thousands of faults in the job | Processor seconds | Seconds | All-local |
|---|---|---|---|---|---|
| Group-by, few groups | 2.45 to under 0.35 | 4.8 to 3.2 | 6.4 to 5.1 | 3.2 to 2.2 | 1.9 |
| `sort` | 2.36 to under 1 | 10.3 to 3.6 | 14.0 to 11.9 | 6.9 to 5.6 | 3.1 |
| Group-by, many groups | 2.65 to 0.44 | 7.7 to 6.6 | 16.7 to 15.7 | 12.3 to 11.7 | 9.5 |
| Merge | | 3.7 to 2.7 | 6.8 to 6.5 | 4.3 to 4.1 | |
| A sparse product | 2.18 to 0.61 | 4.7 to 4.1 | 13.7 to 13.1 | 8.6 to **8.7** | 3.6 |
| `bincount`, which had won its race | | 3.3 to **3.5** | 7.3 to **7.8** | 4.7 to **5.0** | 2.0 |

## A table beside sweeps stayed in small pages

In the last two rows the program's own thread ran twice as long as all-local. Its table had been evicted by age, and had come back in eight runs a line, so most probes missed the TLB.
A line became a table, which is mapped whole, only for a thread that hardly ever reads on. Now three quarters of a line, filled by lone faults, prove it for any thread, unless a quarter of the job's fetches are coming straight back.

The product's thread then ran for 4.1 to 5.7 s in five runs, against 6.9 and 7.1, and `bincount`'s for 2.9 against 4.1. Those runs also had one or both of the first two rows below, which did not change the range.

Neither step moves stock polars at 3 GiB in 400 MiB: 6.6, 6.7 and 6.7 GB read, and 34, 31 and 33 thousand faults, before and after each. DuckDB read 7.9 and 8.1 GB after each, and 7.6 and 8.0 in two runs before.
The untuned `pagerank` that once [made tables of its cursors](bugs/many-cursors-make-tables.md) writes 0.72 GB for 0.69.

## Tried, and not kept

None of these was committed; each was a few lines behind a switch.

| | Result |
|---|---|
| A table proves itself again only at every eighth return | The product took 6.2 s with it, and 5.8 without |
| A table's lines are parked however hot they are | 7.2 s without it, which is within the spread |
| A sweep that updates in place has the lines ahead mapped writable | `sort`: 3,719 faults to 2,785, and 6.1 s to 6.0. Its gain depends on the depth ahead, and so on the clock, which no test of counts can hold |
| At least four lines ahead, not one | Stalls fell from 2.5 s to 1.4 for `sort`, and 1.0 to 0.7 for the group-by. The product, whose table needs that room, took 7.4 s for 6.2. **Worth another look,** for jobs whose pages do not come back |
| Handlers never poll for the next fault | No change in time or processor seconds |

## The engines

**Their cost for a gigabyte has not moved.** Of polars' 24 processor seconds the engine has 7.9. Copying pages in takes 2.7, of which the kernel's clearing of each new page is 0.7; polling about 3; TCP 2.0; dropping pages 1.5; packing and checksums 1.3; moves 0.45; huge pages cleared in vain 0.3.
A fault maps about 50 pages in 280 to 460 µs, so it is bound by those costs for each page, and not by the round trip. By sums, and not by trial:

- Moving runs in and out instead of copying and freeing them needs three shoot-downs and two fingerprints a run, about 120 µs against 130.
- Forbidding huge pages in the far range would end the clearing in vain. But each fault on an absent line would then leave a page table, which splits the huge page that is moved there.
- Lines that end up wholly mapped by runs are about a third of both engines' bytes. Fetching a line whole, if it was filled the last time, is the next thing to try.
