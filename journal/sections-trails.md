# Trails: running ahead along a linked list

**Problem.** `std::unordered_map` keeps all its nodes in one list. It walks that list to rehash, to iterate and to be destroyed, and after
the first rehash the list is in no order at all. Each link is a round trip away from the last, about 45 µs against 0.1 µs all-local. So
`card_totals` did not end, and `bucket_join` spent 29 of its 39 s in a destructor.

| Option | Verdict |
|---|---|
| Fetch a miss's neighbourhood, and then what that points to, five links deep | Built earlier, and removed now. It needs most nodes to be in the order of their allocation. In `star_join`'s destructor, which suits it, it waited 0.53 s and fetched 300 MB; a trail waits 0.26 s and fetches 140 MB. |
| Keep every link locally, in four bytes | Reasoned only. For nodes of 32 bytes that is 12% of the arena, and the budget is 8%. |
| Take the starting points from the table's buckets | It would have to know the library's types. |
| **Rank the list from sampled nodes** | Chosen. It is Helman and JáJá's parallel list ranking, with round trips in place of processors. |

## How it works

One node in every eight or more slots of the arena is a *landmark*, by its address alone. A *survey* walks from 8,000 landmarks at once, each
as far as the next, and notes which that is: four bytes for each, and at most a sixteenth of the budget. After that the landmarks that lie
ahead of the loop are known, so the stretches between them can be walked side by side, and put end to end.

The scout is told each link at once, and so treats the list as it would an array. Everything else follows from that: a rehash's buckets, a merge's
look-ups in another table. A rehash is an inner loop, so its scout *relieves* the outer one, as a hub's does.

- **A survey is bought only when it has been missed.** It costs a look at every slot, even for a short list. The trail goes a step at a time until
  it has wasted a round trip for every 8,192 slots. The same rule renews a survey that a rehash has made stale.
- **A stale survey costs little.** A walker stops only at the landmark that it was meant to reach, so nodes that were added since do no harm. The first
  walker that does not arrive ends the batch, and the next batch is small.
- **All lists of an arena share one survey,** and all threads the work of it. That is what serves 256 sharded tables.
- **It cannot be wrong.** The real loop loads its own links.

## Results

An idle virtual machine of 8 cores, 1 GiB with 8% local, single runs. Its speed wandered by a fifth.

| Program | All-local | Before | With trails |
|---|---|---|---|
| `card_totals` | 7.8 s | over 40 s | 33 s |
| `bucket_join` | 6.2 s | 39 s | 13 s |

A bare walk of 8.8 million nodes takes 1.8 to 2.3 s, against 1.0 s all-local. What is left of `card_totals` is the cost of [slivers](cache-slivers.md).

**Not covered:** lists linked by index, and loops that make fewer than 48 trips in the profile but far more in the real run.
