# The programs that got slower, on three commits

**Problem.** The manual of 0.5.0 had six programs slower than that of 0.4.0, mostly by single runs on other days. [The governor's](what-page-faults-would-cost.md) and [the pager's](paging-what-got-slower.md) pages have the causes and the changes.
This is the check by the clock.

By the rules of `bench/slowdown`, with TLS, 8% local, 4 threads and 4 lenders, four programs side by side on a quiet machine of 32 cores. Tuned programs have 2 GiB, pandas 4 and DuckDB 8. Each commit tuned its own.
Three rounds, each with a new seed; the newest commit always ran last. Every run that ended was right, and within its budget.

| Far seconds | All-local | 902e5cdf (0.4.0) | 713d97fa | 10891c66 | |
|---|---|---|---|---|---|
| `trade-marks` | 2.6, 1.6, 1.6 | 7.8, 8.0, 7.4 | 9.3, 9.8, 9.0 | 8.3, 7.6, 7.5 | **Won back** |
| `audience-reach` | 3.2, 2.9, 3.2 | Stopped at 48, 43, 48 | The same | 16.6, 15.0, 15.0 | **A third of the time, or less** |
| The same, untuned | | | | 23.0, **14.6**, 19.3 | Tuning wins two rounds of three |
| `order-revenue` | 2.5, 2.7, 2.9 | 11.3, 10.5, 13.0 | 11.1, 12.5, 11.8 | 12.1, 10.2, 10.7 | No loss is shown |
| `seller-trust` | 2.3, 2.4, 2.3 | 10.5, 12.9, 10.6 | 10.1, 9.3, 8.8 | 10.9, 8.8, 9.6 | No loss is shown |
| `roaming_settlement` | 4.5, 4.3, 3.6 | 25.4, 23.8, 21.7 | 20.0, 23.6, 17.7 | 23.9, 20.6, 22.8 | Within the spread |
| `pandas_many_to_many` | 6.8, 3.1, 2.7 | 9.2, 9.9, 8.8 | 7.9, 8.2, 7.5 | 9.0, 8.5, 8.5 | **8% slower than 713d97fa,** for the same bytes |
| `tpch_duckdb` | 11.2, 10.9, 10.8 | 34.0, 38.6, 33.3 | 37.3, 39.3, 37.5 | 38.0, 35.3, 36.1 | **Not shown to be won back.** It reads 3% more than 0.4.0 |
| `url_counts` | 4.7, 5.3, 4.1 | | 23.6, 26.4, 20.7 | 24.4, 22.5, 21.3 | Within the spread |
| `ledger_chains` | 5.3, 4.8, 4.6 | | 25.5, 23.6, 22.8 | **31.0**, 21.3, 23.8 | It moved more bytes in each round |

- **`seller-trust` had seemed to halve** at 1 GiB on crowded cores. That does not hold here.
- There tuned `audience-reach` was still a quarter slower than untuned. So tuning can still lose, by size and machine.
- The cause of pandas' loss is unknown. The pager's three changes and the order of the runs are the suspects.
- The changes were not timed apart on this machine. `meter-billing` and `care_pathways` were not run; on crowded cores they still take over ten times as long.

## What the manual of 0.5.0 had said

Release 0.4.0 is commit 902e5cdf. Its figures are medians of three on a like machine, but from another day and not alternate, so a difference of under a tenth shows little.

| | 0.4.0 | 0.5.0 | |
| --- | --- | --- | --- |
| `join`, `rollup`, `pagerank`: 120 lenders and a kill | 2.69x, 1.65x, 2.22x | 1.98x, 1.56x, 2.14x | Only `join`'s gain is clear |
| The same on 16 lenders | 1.78x, 1.33x, 1.88x | 1.58x, 1.27x, 1.94x | **`pagerank` is worse** |
| Stock DuckDB and polars | 3.0x, 2.8x | 3.20x, 2.88x | **Both are worse** |
| The twenty programs' median | [3.4x to 4.6x](study-new-programs.md), at 2 GiB on crowded cores | 4.0x | No gain is shown |

For the other suites, 0.4.0's manual gave figures of still earlier commits, mostly from single runs. Of those, these were worse:

| | In that manual | 0.5.0 |
| --- | --- | --- |
| `pagerank`, slow link | 2.61x | 2.63x |
| `pandas_many_to_many`, stock wheels | 2.65x | 3.35x |
| `trade-marks`, `order-revenue`, `seller-trust`, `audience-reach` | 2.52x, 2.74x, 3.32x, 7.46x | 3.71x, 3.93x, 4.19x, 7.85x |
| `igraph_pagerank` | 1.47x, tuned | Not measured: igraph can no longer be tuned, so it thrashes |
