# Thirty-five more programs: sorts, lists with gaps, and vectors that grow

**Method.** Write a few ordinary programs, tune them at 409 MB, run them at 2 or 4 GiB with 8% local, mend what is general, and write more. All runs
are single ones on an idle virtual machine of 8 cores (an EPYC), with 4 threads and 4 lenders on a core each, against the stock build in huge pages. That
machine runs stock programs three to ten times as quickly as the one in [the earlier pages](generality-fourteen-more.md), so its ratios are harsher. The same run
varies by a fifth.

**The first results are the honest estimate.** Of the last 22 programs, written in three batches, 10 were within 3x at once, 5 ended but missed, and
7 did not end in the four to eighteen times their all-local time that they were given. Four of those cliffs are mended below. Three remain. No program was changed
afterwards, except that `communities` had underestimated its own size, and now makes fewer vertices for the same `--mb`.

## What was in the way

Seconds are at 2 GiB unless they say otherwise.

| Program | Cause | Change | Effect |
|---|---|---|---|
| `merge_join`, `sort_groups` | A quicksort's pivots looked random, so the whole sort went through slivers. | An access that lands where a far busier sweep is at work has no say. | Did not end; 2.9x and 1.7x. |
| `sparse_pull`, `communities` | The scout ran on from one list into the next, and was lost at each vertex that was skipped, each early exit, and each list with a block of its own. | `scout/gaps.rs`: such a loop is scouted from the loop around it. | `communities` had missed 5.5 million times when it was stopped; now 1,050. |
| `pair_list` | Its table was 3.7% of the profiled heap, and so expected to be resident. Rounded up to a power of two it was 6.5% of the real one, and faulted. | A site whose length is a multiple of 64 KiB gets slivers from 3%. | Did not end; 2.3x. |
| `brandes` | A vertex is claimed by compare-and-swap and then loaded again. The scout stores nothing, so it never saw the branch behind that load. | It takes the expected value for the new one. | Did not end; 3.8x. |
| `brandes`, with relaxed atomics | Chunks of 64 seemed too short for a gather that stores, although the pass lengthens them. | The outline says which loops take chunks. | Its last phase is planned as a gather. |
| `chained_join` | Its key is loaded from the new node again after `snprintf`, so its build had no scout once the buckets were not resident. | A scout knows what it has stored in a new block. | That build: 8.9 s, then 3.0. |
| `string_join` | The scout took every comparison of keys for a match, also in a build of unique keys. | A rare comparison with nothing planned behind it is expected to differ. | The build: 7.0 s, then 1.6. |
| `batch_join` | A stream that is first read in a later round could not jump to a new chunk. And a window that overflows in an early round wastes all of it, which happened every fifteen windows. | A stream's first peek in 64 iterations anchors it. Windows stay an eighth short of a length that has overflowed twice. | Misses: 72,000, then 48,000, then 16,000. Its time hardly moved. |
| `rolling` | One store goes to 23 columns of 64 MiB, whose cursors shared four entries of their table. | The table grows after 16,384 collisions. | That phase: 4.7 s, then 0.7. |
| `tree_join` | A partition without branches stores to either end, and so missed its window every other time. | `hops.rs`: such an access is left to the fallback's read-ahead. | Its build: 5.0 s, then 3.8. |

## Pushes onto many vectors

`top_items` pushes a million rows at a time onto 256 new vectors. `spill_join` pushes all of a thread's rows onto 128. Each growth drains the cursors and
copies by faults, and the two take the same lines from each other. While the vectors are small, working in place is right. Once they are large, it is ruinous.

| The partitioning phase | `top_items` | `spill_join` |
|---|---|---|
| All-local, at 4 GiB | 0.4 s | 0.7 s |
| Cursors always | did not end (2 GiB) | |
| Slivers | | 3.3 s against 0.3 (2 GiB) |
| A tile always | | 21.5 s |
| Cursors that work in place after eight short stays | 2.0 s | |
| The same, but only if their lines would fit; and they ask again whenever their arena grows | 2.6 to 3.3 s | 5.9 s |
| **And a long copy announces itself** | | 4.4 s |

The planner no longer lets the copy in a growth decide, and does not count the growths as drains: a small input has far more of them for each row.

## What was tried and dropped

- *Planning a merge without branches as two tiles and a guard.* `tickets` sorted in 5.7 s against 6.9, in one run each. That was too little for a special case.
- *Expecting residents only up to 5.5% of the heap.* `chained_join` went from 2.3x to 3.3x, and `brandes`, for which it was meant, gets slivers anyway.
- *Leaving read-only gathers out of slivers in a nest that synchronises.* The search of `brandes` took 12.8 s against 13.0.

## At full size

4 GiB, on 1778434, one pair of runs each. The all-local runs of the programs that wait for memory varied by up to a factor of two as the hour went on, so
the ratios under 1.3 flatter us.

| Slowdown | Programs |
|---|---|
| Under 1.3x | `random_walks` 0.39, `communities` 0.61, `map_join` 0.88, `multi_join` 0.94, `graph_rank` 1.01 (1.93 at 2 GiB), `mutual_friends` 1.12, `cores` 1.15 |
| To 2x | `neighbour_means` 1.48, `bfs` 1.51, `filter_sort` 1.60, `run_merge` 1.65, `pair_list` 1.67, `csv_frame` 1.86, `push_rank` 1.94, `late_orders` 2.00 |
| To 3x | `radix_join` 2.15, `shortest_paths` 2.16, `chunked_frame` 2.23, `string_join` 2.24, `rolling` 2.41, `chained_join` 2.52, `merge_join` 2.52, `string_frame` 2.59, `robin_join` 2.76, `sort_groups` 2.81, `sparse_pull` 2.99 |
| Over | `asof_join` 3.05, `wide_table` 3.05, `hubs` 3.67, `record_sort` 4.56, `tickets` 6.49; and in two pairs, `batch_join` 3.60 and 2.73, `spill_join` 4.37 and 3.12, `top_items` 4.54 and 3.72 |

`record_sort` spends 7.0 of its 11.1 s writing its input file, before it uses far memory. The lenders have taken the machine's warm pages by then, and the
file's are cold. With 8 GiB touched and freed just before the run, that phase took 1.0 s, and the whole 1.92x.

## What is left

Ratios that are not in the table above are at 2 GiB, on earlier commits.

| Program | Why |
|---|---|
| `arg_sort` does not end | It sorts row numbers by a column that does not fit. No loop of a quicksort is long enough, and regular enough, for a scout, and its pivots are read outside any. Sorting pairs of key and row, as `sort_groups` does, is served. |
| `volcano` does not end | Each row is pulled through virtual calls, so no loop holds both the scan and the probe. |
| `dijkstra` does not end | Each vertex is known only when the last has been settled, and its heap does not fit. |
| `hooking` does not end | Which label it swaps depends on its own last swap, which a scout does not see. |
| `union_find`, 5.7x | The same, on one thread; most of it is foreseen. |
| `edge_rank`, 7.7x | Every edge is an atomic add through slivers. |
| `tickets`, 6.5x | A merge sort of 56-byte rows makes six passes that do not fit, and its short merges fetch what they overwrite. |
| `tree_join`, 3.7x | Bound by instructions: the scout repeats the scan of every node. |
| `brandes`, 3.8x | Bound by instructions and by the processor's misses: its scout must load a resident to decide a branch, and the loop loads it again. |
| `top_items`, 3.7x | Its join reads vectors of 64 KiB, each at a jump. Its streams fetched 3.9 GB when the pushes were mended, and now 9.3; we have not found which change did that. |
| `hubs`, 3.7x | Its build took 4.4x at 4 GiB, and 2.5x at 2 GiB. The cause is not known. |
| `edge_list`, 3.2x | One thread's gathers that store. |
| `asof_join`, 3.1x | Eleven rounds for each chunk of 512 rows. |
