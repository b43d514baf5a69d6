# A study of everyday operations in Python

Made at 902e5cdf, at 2 GiB with 4 threads, on crowded cores. A slowdown may be out by a factor of two. The budget was 8% of the peak and 100 MiB more, which stands for 8% of a large job.

| Operation | Stock | Tuned |
|---|---|---|
| pandas: merge of integers; of text | 2.0; 3.2 | 2.7; not tuned |
| Group-by, few groups; many | 2.0; 2.2 | 3.2; 3.8 |
| `drop_duplicates` | Thrashes | 3.1 |
| `sort_values`, `pivot_table` | Thrash | Thrash |
| Reading Parquet; writing it | 4.3; 2.0 | |
| numpy: `sort` | 2.2 | |
| The default `argsort`, `unique` | Thrash | Not tuned |
| `take` | Thrashes | 1.0 |
| `bincount` | 2.8 | 14 |
| scipy: product; `tocsr`; components | 1.8; thrashes; thrashes | 2.2; 2.0; 1.5 |
| polars: join; group-by and sort | 2.2; thrash | |
| DuckDB's join | 11 | |
| igraph, NetworKit | Thrash | NetworKit about 10 |

**A wrong guess: that scouts beside stock code could prefetch pages.** Sixteen perfect ones took a gather from 265 µs a row to 36, where a local one takes 0.08. A page costs at least 3.3 µs, so 2x needs 97% of accesses to hit.

**The wheel's own kernel on one partition at a time** did work, in a prototype that patched Python: 1.3x for `drop_duplicates`, 2.0x for `tocsr` and 0.5x for `unique`. A group-by that was partitioned only for numbering still thrashed.
It saw no design for the default `argsort`. [There is one.](driver-python-parts.md)

**The pager** took these processor seconds for each GB of TPC-H, with 4 threads. The floor is about 0.55.

| | DuckDB | polars |
|---|---|---|
| Polling, locks, bookkeeping | 0.94 | 0.56 |
| Copying pages in | 0.26 | 0.23 |
| Delivering faults | 0.28 | 0.12 |
| Packing, checksums | 0.20 | 0.20 |
| TCP | 0.19 | 0.11 |
| Shoot-downs | 0.13 | 0.07 |
| Huge pages cleared in vain | 0.12 | 0.23 |
| Moves, `madvise`, zeroing | 0.22 | 0.17 |
| **All** | **2.3** | **1.7** |

Doing without polling, packing and fingerprints together saved 15 to 20%. Deeper read-ahead gave nothing, presumably as [half of each sweep went by runs](paging-sweeps-and-tables.md), which the study did not see.
