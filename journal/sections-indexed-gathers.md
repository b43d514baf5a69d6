# Indexed gathers: lines that are used more than once

**Problem.** A [trace](sections-gathers.md) is as quick as a gather can be, if the loop uses each line once and in its scout's order.
A merge alternates between two lines, a search comes back to its first steps, and an update must find what was stored before. Such
gathers had aligned lines, which went through a table *and* the trace (commit 702a303 is the last with that design). Every turn of a merge
called the runtime, and its scout replayed the whole merge. `triangles` and `mutual_friends` did not end within 20 s at 1 GiB.

**Choice.** These gathers have no trace. Compiled code probes a hash table, and points the access's own view at the line that it finds, so
the rest of a list costs what a stream does. Lines stay until the table is full. The trace kept only exact records that are read, and lost
its marks, its parking and its straddling accesses. Hashing lost on the core join, but there each line is used once.

Because order no longer matters, four things became easy.

| | How | Effect, in single runs |
|---|---|---|
| Lists | The scout finds an inner loop's two ends, asks for the range, and does not enter the loop. | `triangles`: the scout had 9% of the samples, and the real loop 33%. |
| Searches | A loop of 6 to 47 jumps is indexed, with lines of 64 bytes. | `asof_join` at 1 GiB: 35,441 misses became 833, and its join went from 10.7 s to 9.1 s, for six times the bytes. |
| Strings | A comparison or a copy gets a copy of its short source, and the scout asks for that range. | `word_groups` has no random tile left. |
| Linked lists | No scout can run ahead of one. A run of misses fetches its neighbourhood, then what that points to, five links deep. [Trails](sections-trails.md) have since replaced this. | A list of 13 million nodes, a third of them out of place, was walked in 5.4 s with 8,719 misses, against 1.4 s all-local. It fetched three times its size. |

The last is for lists that are mostly in the order of their allocation, as a hash table's list of nodes is. A shuffled list still costs a
round trip for each node.

**What went wrong.**

- *A line in place outlived its mapping.* A line that is mapped is not copied, and now its entry lasts for many windows. When a tile beside
  the gather retired it, every use faulted: 11.8 GB in `word_groups`. A window now starts afresh if such a line has left: 1.1 GB.
- *Lines were sized by the profile's runs,* which count the gaps between rows that merely lie close. `triangles` fetched 256 bytes for each pair
  of offsets. An index that comes straight from an array is now no scan, and lines stop at 128 bytes.
- *A free ended the claim,* at every node of a destructor's walk. It need not, unless the nest buffers stores or zeroes new blocks.

**What is left.** A gather that stores cannot run a window ahead, and drains before it fetches. A full table is emptied whole, so a deep
search keeps few of its upper levels: `index_join` fetched 16 lines for each search of 23 steps, at 1 GiB.
