# Programs of small shared objects

Hash inserts, lists that grow by `push`, locks and atomics at random addresses. Eleven new programs were written before they were tuned, and have not been changed since.
**At their first run two were within 3x, and six did not end.** So another should be expected to find another cliff.

All runs were on an idle virtual machine of 8 cores, with 8% local, 4 threads, and 4 lenders on the other four cores; all that ended gave the right output. Programs were tuned at 409 MB.
Each figure is **one** pair of runs, against the stock build on huge pages (for most first results, the quicker of huge and small). That machine's speed wandered by a fifth: two pairs of `group_by` gave 3.2x and 3.8x, two of `components` 3.2x and 3.7x, two of `locked_lists` 3.6x and 4.0x, and two of `friend_lists` 4.4x and 3.2x, on builds that differed a little.
The table has the later.

## The new ones

| Program | First result, at 1 GiB | What was in the way | At 4 GiB: all-local, far | Slowdown |
|---|---|---|---|---|
| `tag_index` | 3.0x | | 31, 62 s | 2.0x (a) |
| `friend_lists` | 5.0x | | 28, 88 s | **3.2x** (c) |
| `bucket_join` | 6.3x | Its destructor walked a list by faults. See [trails](sections-trails.md). | 34, 41 s | 1.2x (a) |
| `card_totals` | over 40 s | A rehash follows links. | 39, 125 s | **3.2x** |
| *Written once there were trails* | | | | |
| `shard_totals` | 2.7x | | 39, 95 s | 2.4x |
| `merge_maps` | 5.2x | At that size its scouts faulted on the buckets; at 4 GiB they did not. | 31, 89 s | 2.8x (b) |
| `ledger_chains` | over 30 s | A rehash inside the table's own loop had no scout. | 8.4, 22 s | 2.7x |
| `locked_lists` | over 30 s | Mutexes faulted, and its sections overran [the ring](cache-slivers-ring.md). | 13, 51 s | **4.0x** |
| *Written after that* | | | | |
| `multimap_join` | over 45 s | The key is read back from the new node; the rehash reads nodes that it has linked to; a set's buckets passed for a tile. | 46, 118 s | 2.6x |
| `followers` | over 30 s | See below. | 1.7, 13 s at 384 MB in 48 MiB | **7.6x** |
| `neighbour_sets` | over 60 s, at 384 MB in 48 MiB, on a busy machine | See below. | | **does not end** |

## The older ones

| Program | At 4 GiB: all-local, far | Slowdown |
|---|---|---|
| `user_visits` | 8.9, 15 s | 1.7x (c) |
| `star_join` | 13, 23 s | 1.8x |
| `linear_join` | 3.9, 10 s | 2.6x |
| `pivot` | 4.0, 11 s | 2.7x |
| `components` | 60, 220 s | **3.7x** (c) |
| `order_totals` | 4.8, 18 s | **3.7x** |
| `group_by` | 7.8, 30 s | **3.8x** |
| `edge_list` | 14, 53 s | **3.9x** |
| `union_find` | 21, 86 s | **4.2x** (a) |

Runs are of commit 7baf846, but for: (a) a build from shortly before that; (b) 5b25009, with the program tuned just before trails were merged; (c) e08ab99.

## The misses

- `group_by`, `friend_lists`, `locked_lists`, `components` and `card_totals` are bound by the processor's own work on [slivers](cache-slivers-ring.md). They wait for lenders for at most 15% of their time.
- `order_totals`, `union_find` and `edge_list` use private gathers that store. Those have no second shelf, so the first two wait for a quarter of their time. The rest is their scouts and
  their look-ups, and in the last two one thread does it all.
- `followers` collects a small `HashSet` of *references* for each vertex. Each rehash, in a function of its own, follows those to far memory, and costs a round trip. Its build takes 5x at 1 GiB.
- `neighbour_sets` keeps a million `std::unordered_set`s in one vector. The C++ library decides when each grows, in code that was never recompiled, and that reads and writes the set itself. Each
  such fault recalls a shared line. To serve it, the pass would have to know that function by its name.
- A trail needs about a hundred rounds for any list. `shard_totals` at 64 MB, whose 256 tables have 2,000 nodes each, took 42 s on a busy machine.
