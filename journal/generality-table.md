# Every program, on one commit

## On 49eadfa

By `bench/slowdown` at 4 GiB, 8% local, 4 threads and 4 lenders. Each figure is **one** pair of runs, on virtual machines of 8 cores whose hosts were busy.
Every run that ended gave the right output, and kept under the cap.

### Ten new programs, at their first run

**The mark is missed.** It asks for none over 10x, and a median within 3x. Four of [these](../bench/programs/README.md#unseen) are over 10x, and the median is 6.8x.
Nothing has been mended for them, and we have not looked at where their time goes.

| Program | All-local, far | Slowdown |
|---|---|---|
| `mule_rank` | 10.5, 13 s | 1.2x |
| `roaming_settlement` | 6.9, 21 s | 3.0x |
| `cdr_rating` | 1.6, 6 s | 3.8x |
| `card_velocity` | 19.6, 86 s | 4.4x |
| `referral_network` | 11.7, 67 s | 5.8x |
| `care_pathways` | 17.9, 139 s | 7.8x |
| `ledger_reconcile` | 12.9, 173 s | 13.4x |
| `watch_sessions` | 4.6, 71 s | 15.5x |
| `title_similarity` | 9.5, 150 s | 15.8x |
| `claims_adjudication` | 8.7 s | stopped at 20x |

[An earlier ten](general-tier.md#ten-programs-by-a-stranger) had a median of 5.7x at their first run, and four over 10x. Another ten had been used to find faults before those; that batch and its figures were lost.

### The corpus and the held-out programs

**The mark is missed.** 47 of 80 are within 3x, where it asks for 68, and 73 within 10x, where it asks for all. The median is 2.6x.
Before the general tier, on quieter machines, 55 were within 3x and 9 did not finish. So the worst cases have improved, and the usual one has not.

| Slowdown | Programs |
|---|---|
| To 1.5x | `neighbour_means` 0.72, `random_walks` 0.76, `relabel` 0.84, `filter_sort` 0.94, `multi_join` 0.97, `two_steps` 1.06, `map_join` 1.26, `forward_star` 1.26, `bucket_join` 1.26, `run_merge` 1.27, `csv_frame` 1.30, `mutual_friends` 1.30, `communities` 1.32, `push_rank` 1.37, `distinct_pairs` 1.43, `triangles` 1.45, `name_totals` 1.49 |
| To 3x | `bitmap_bfs` 1.51, `cores` 1.53, `pair_list` 1.68, `bfs` 1.71, `tag_index` 1.72, `rolling` 1.73, `held/csv_join` 1.78, `list_join` 1.83, `string_join` 1.87, `radix_join` 1.89, `sort_groups` 1.90, `string_frame` 1.97, `shard_join` 2.01, `chained_join` 2.08, `late_orders` 2.18, `kruskal` 2.18, `hubs` 2.29, `multimap_join` 2.31, `shard_totals` 2.36, `user_visits` 2.44, `pivot` 2.51, `merge_join` 2.59, `top_items` 2.59, `word_groups` 2.61, `ledger_chains` 2.71, `sparse_pull` 2.77, `index_join` 2.88, `tree_join` 2.93, `grown_rank` 2.94, `url_counts` 2.99 |
| To 5x | `followers` 3.02, `edge_list` 3.02, `friend_lists` 3.10, `held/radix_join` 3.12, `held/window_rank` 3.15, `neighbour_sets` 3.31, `held/components` 3.32, `robin_join` 3.46, `wide_table` 3.49, `components` 3.77, `tag_groups` 3.88, `batch_join` 3.92, `group_by` 4.14, `linear_join` 4.28, `chunked_frame` 4.36, `order_totals` 4.42, `record_sort` 4.42, `merge_maps` 4.80, `brandes` 4.94 |
| To 10x | `spill_join` 5.36, `held/unordered_join` 5.63, `asof_join` 5.64, `union_find` 5.78, `shortest_paths` 7.12, `edge_rank` 8.43, `volcano` 9.36 |
| Above | `tickets` 11.08, `star_join` 11.57, `locked_lists` 11.89 |
| Stopped at 12x | `arg_sort`, `dijkstra`, `hooking` |
| Stopped after 420 s | `card_totals` (9x by then) |

`star_join` has two speeds: in six other runs at this size it took 1.6-2.2x five times, and 6.3x once.

To tell noise from regression, we ran nine of the slower programs beside e79b322, once each on one machine. **Four are clearly slower than they were,** and we have not found out why.

| | Seconds, e79b322 → 49eadfa |
|---|---|
| Slower | `locked_lists` 50 → 128, `shortest_paths` 15 → 29, `tickets` 16 → 29, `linear_join` 9.5 → 15 |
| Much the same | `order_totals` 18 → 20, `robin_join` 19 → 18, `spill_join` 13 → 11 |
| Quicker | `chunked_frame` 17 → 9, `record_sort` 16 → 8 |

### GAP

The mark is 3x for a whole run, and two of six meet it. These runs print nothing to compare but for `pr`, whose scores differ between any two runs; the next section's runs compared answers.

| | `pr` | `bfs` | `cc` | `sssp` | `bc` | `tc` |
|---|---|---|---|---|---|---|
| Whole run | 1.7x | 4.5x | 2.1x | 4.1x | 19x | stopped at 30x |
| Kernel alone | 1.6x | 5.2x | 1.9x | 4.2x | 20x | |

## With the general tier

By the rules of `bench/slowdown` at 4 GiB, 8% local, 4 threads and 4 lenders, tuned at a tenth, on the code of 575330c: the [general tier](general-tier.md) before any of its
mending. Each figure is **one** run, on virtual machines of 8 cores whose hosts were busy. They are noisy: run again on another machine, `group_by` took 3.65x
instead of 7.72x, and `radix_join` 2.13x instead of 4.46x. Every run that ended gave the right output, and kept under the cap.

**The mark is missed.** It asks that all 80 finish within 10x, and 68 within 3x. Here 74 are within 10x, and 42 within 3x; the median is 2.8x.

| Slowdown | Programs |
|---|---|
| To 1.5x | `random_walks` 0.88, `multi_join` 0.90, `relabel` 1.02, `two_steps` 1.15, `bucket_join` 1.20, `map_join` 1.24, `mutual_friends` 1.29, `distinct_pairs` 1.30, `cores` 1.33, `filter_sort` 1.34, `forward_star` 1.36, `communities` 1.41, `rolling` 1.43 |
| To 3x | `name_totals` 1.53, `triangles` 1.57, `neighbour_means` 1.61, `bitmap_bfs` 1.68, `run_merge` 2.00, `csv_frame` 2.03, `tag_index` 2.05, `list_join` 2.06, `held/components` 2.09, `push_rank` 2.09, `string_frame` 2.09, `star_join` 2.15, `kruskal` 2.23, `bfs` 2.29, `grown_rank` 2.36, `chained_join` 2.46, `held/radix_join` 2.47, `merge_join` 2.48, `pivot` 2.51, `pair_list` 2.54, `word_groups` 2.56, `hubs` 2.59, `url_counts` 2.59, `followers` 2.76, `multimap_join` 2.78, `record_sort` 2.80, `tree_join` 2.82, `late_orders` 2.85, `shard_join` 2.85 |
| To 5x | `tag_groups` 3.01, `friend_lists` 3.03, `string_join` 3.12, `index_join` 3.22, `shard_totals` 3.22, `edge_list` 3.26, `ledger_chains` 3.26, `sparse_pull` 3.38, `robin_join` 3.43, `sort_groups` 3.44, `order_totals` 3.45, `spill_join` 3.45, `merge_maps` 3.49, `held/window_rank` 3.50, `neighbour_sets` 3.68, `shortest_paths` 3.69, `user_visits` 3.84, `brandes` 4.10, `held/csv_join` 4.13, `linear_join` 4.17, `top_items` 4.28, `chunked_frame` 4.29, `radix_join` 4.46, `held/unordered_join` 4.47, `batch_join` 4.73, `wide_table` 4.91 |
| Above | `asof_join` 5.33, `union_find` 5.75, `volcano` 6.37, `locked_lists` 6.52, `group_by` 7.72, `tickets` 8.04, `edge_rank` 10.79 |
| Stopped at 14x | `arg_sort`, `hooking` |
| Stopped after 240 s | `dijkstra` (8x by then), `card_totals` (5x), `components` (4x; it was freeing its data) |

GAP's kernels, unchanged, were to take 3x at most for a whole run. Only `pr` does. These runs had `-a`, so that their answers could be compared, and the whole run includes that analysis.

| Program | Whole run | Kernel alone | Note |
|---|---|---|---|
| `pr` | 1.6x | 1.5x | Its threads race by design, so its scores differ between any two runs: here by 8 parts in 100,000, within its own tolerance. |
| `bfs` | 4.1x | 4.5x | |
| `cc` | 5.5x | 2.2x | The rest is one thread, outside the kernel, that waits for faults. |
| `bc` | stopped at 14x | | The arrays that it updates at random are as large as the budget. Two thirds of its time is in twins. |
| `sssp` | stopped at 11x | | On a later commit. Its twin takes nine steps for each real one. |
| `tc` | stopped at 14x | | It waits for lenders. Not looked into further. |

## Before the general tier

`bench/slowdown` at 4 GiB, 8% local and 4 threads, tuned at a tenth, on the code of 144767f. The machines were idle virtual ones of 8 cores (an EPYC), so there were
**4 lenders, not 12.** Each figure is **one** pair of runs, and another pair may differ by a fifth or more: `asof_join` and `brandes` had taken 3.1x and 3.8x.
A run had 100 s. Every run that ended gave the right output, and kept under the cap.

### The held-out programs: their first result

Three of five are within the mark of 3x. They were a third of the first corpus, which has grown; and it had not met its mark when they were measured.

| Program | All-local, far | Slowdown |
|---|---|---|
| `window_rank` | 2.3, 5.2 s | 2.27x |
| `components` | 5.7, 14.2 s | 2.47x |
| `radix_join` | 1.8, 4.9 s | 2.76x |
| `unordered_join` | 7.1, 23.7 s | **3.32x** |
| `csv_join` | | **did not end** |

`csv_join` thrashes in its join, and says so. That loop hands the strings of each customer that it finds to `core::fmt::write`, and no scout
follows them there; that this is the cause is read from its plan, not measured.

Programs that were written later give the same picture or a worse one. At their first runs, 10 [of 22](generality-sorts-lists-and-growth.md) were within 3x, 2
[of 11](generality-small-shared-objects.md), and at most 1 [of 5](generality-thrashers.md); most of the last two groups did not end. Those were written to find cliffs, and many of
the cliffs are mended. **Still, expect about half of unseen programs to miss, and a fifth to a half to meet a cliff.**

### The two libraries

| Program | Slowdown | Mark |
|---|---|---|
| `graph_rank` | 1.79x (3.1, 5.6 s) | 2x |
| `polars_join` | **2.45x** (1.9 to 2.9), [three pairs on f191b91](generality-thrashers.md#results); tuned in 329 s on 8 cores | 2x |

### The corpus, which the pass was mended for

52 of 75 are within 3x, and the median is 2.3x. Ratios under 1 are of programs that wait for memory one load at a time, which scouts overlap.

| Slowdown | Programs |
|---|---|
| To 1.5x | `two_steps` 0.52, `neighbour_means` 0.53, `communities` 0.61, `random_walks` 0.67, `bucket_join` 0.90, `cores` 0.90, `map_join` 0.92, `multi_join` 0.99, `mutual_friends` 1.09, `filter_sort` 1.16, `late_orders` 1.33, `triangles` 1.41, `pair_list` 1.45 |
| To 2x | `bfs` 1.51, `csv_frame` 1.52, `distinct_pairs` 1.54, `relabel` 1.55, `kruskal` 1.60, `run_merge` 1.63, `bitmap_bfs` 1.64, `push_rank` 1.70, `chained_join` 1.76, `tag_index` 1.78, `string_join` 1.84, `list_join` 1.87, `radix_join` 1.93, `star_join` 1.95, `word_groups` 1.97, `name_totals` 1.99, `multimap_join` 2.00, `shard_join` 2.00, `shortest_paths` 2.00 |
| To 3x | `rolling` 2.05, `pivot` 2.16, `shard_totals` 2.18, `tree_join` 2.21, `url_counts` 2.29, `index_join` 2.33, `merge_join` 2.35, `chunked_frame` 2.45, `sparse_pull` 2.47, `edge_list` 2.55, `grown_rank` 2.55, `wide_table` 2.55, `user_visits` 2.61, `hubs` 2.66, `linear_join` 2.79, `order_totals` 2.81, `string_frame` 2.84, `robin_join` 2.87, `merge_maps` 2.89, `sort_groups` 2.97 |

| Misses | Why |
|---|---|
| `friend_lists` 3.21, `tag_groups` 3.41, `locked_lists` 3.42, `group_by` 3.64, `ledger_chains` 3.73, `edge_rank` 7.21; `card_totals` and `components` passed the 100 s, and had taken 3.2x and 3.7x | The processor's own work on [slivers](generality-small-shared-objects.md#the-misses). |
| `followers` 3.63 | A round trip for each rehash of a small table. |
| `batch_join` 3.13, `top_items` 3.26, `spill_join` 4.09 | Windows that overflow; [pushes onto many vectors](generality-sorts-lists-and-growth.md#pushes-onto-many-vectors). |
| `record_sort` 3.86 | Its input file is written to pages that the virtual machine has never touched. It took 1.9x with warm ones. |
| `tickets` 4.74 | Six passes of a merge sort over wide rows. |
| `union_find` 5.40, `brandes` 6.05 | Scouts that must load much to decide their branches. |
| `asof_join` 6.02 | Eleven rounds for each chunk of 512 rows. |
| `arg_sort`, `dijkstra`, `hooking` and `volcano` did not end | [No loop can run ahead](generality-sorts-lists-and-growth.md#what-is-left) of their accesses. |
| `neighbour_sets` did not end | Faults in the C++ library's own code. |
| `forward_star` passed the 100 s | Not looked into. Its lists are linked by indices, and its all-local run is long too. |
