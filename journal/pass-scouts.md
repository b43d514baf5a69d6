# How a scout is built

**Problem.** A hash probe is a chain of dependent loads inside three loops, with bounds checks and a vector's growth around it. It has to
be replayed thousands of keys ahead, in rounds, without knowing what a hash table is.

**Choice.** Cut the loop down to its usual paths, slice backwards from the gathered addresses, and emit the slice with a stack slot for
each value, so that any jump is legal and LLVM rebuilds the phis.

To give up an iteration, the first idea was to recompute the induction steps at the point of the miss. That fails whenever the next state
comes from control flow, as in a chained or flattened iterator. So the loop gets a second slice, of only its carried state, and a miss
restarts the iteration there. The same code serves inner loops, and skips iterations that an earlier round finished.

On its first run on far memory (1 GiB, 8% local) join's probe gathers missed 27 times and its two row gathers 374 and 372 times, in about
40 million probes. Rollup's look-up never missed.

**Short inner loops.** Scouting pagerank's vertex loop would spend a whole window on one hub. But consecutive vertices' edges are one
array, so the edge loop is scouted instead, and never told of its end. The test is a pattern: it reads a sequential array, and nothing
else that its addresses depend on changes between entries.

**What made scouts fail on the corpus.**

| Program | Why no scout | Change |
|---|---|---|
| `bfs` | Its gathers of offsets had none until reloaded bases, and phis of them, stopped counting as state that depends on gathered values. | `scout/fixed.rs` computes them once, before the first iteration. |
| `asof_join` | libstdc++'s `std::advance` leaves an `llvm.is.constant` in the address of a binary search. | Canonicalisation settles those. |
| `bfs`, `mutual_friends` | Each element of a short list was a line of its own. | A read-only gather that walks on from its random address uses aligned lines. |
| a probe of `std::unordered_map` that pushes its matches | The load of the row is repeated on the vector's growth path, and which copy runs depends on the count of matches. | State that depends on gathered values is unknown, and a branch on it is guessed. |
| a search from a `std::queue` | The queue's position is stored, and reloaded after a loop that depends on gathered values. | A load after its cell's only store takes that store's value. |
| `order_totals`, a table that grows in its loop | The rehash holds many of the accesses, so the guess took that path. And the table's address depends on gathered values, though only through its count. | An inner loop that is seldom entered is a rare path; ties go to the way with fewer rare paths ahead; and only state that gathered values decide directly is unknown. |
| `multi_join`, a `flat_map` that is pulled | Each iteration follows one chain and then gathers the next one's head, so the loop's state waits. | `scout/lag.rs`: the scout's iterations begin where the next head is sought. 1.3 million misses in 18 s became a few hundred in all. |

**What a scout cannot do.** It calls nothing, so a hash computed in a shared library (`std::hash<std::string>`) hides the address. It
cannot run ahead of a linked list. And it does not help a loop that takes a lock, or calls `realloc`, for each random update: the store must
reach its home before the release, so each iteration costs a round trip whatever was prefetched. That is `url_counts`, `group_by` and
`user_visits`. [Slivers](cache-slivers.md) now serve such loops, and a scout may call the C++ runtime's hash.
