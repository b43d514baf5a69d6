# Addresses that a random access picks

## The problem

Two programs by a stranger were slow although every hot access had a section. `link_scores` builds and transposes a sparse matrix with Eigen; `also_bought` walks from a product to its orders, and on to their lines.
We expected to find calls or atomics that forfeit the plan. `farside explain` showed none. The plan had the wrong *kind* of section:

| Access | The profile saw | At twenty times the size |
|---|---|---|
| `data[cursors[column]++] = value` | Appends at about 5,000 places, so a write-combining buffer | Three million cursors. Each store opened a block, and the governor fled to the general tier |
| `lines[l].product`, for `l` from `order_start[order]` | A sweep, since the orders of a popular product lie close together in a small input | A jump after every eight rows, each a round trip of a stream |

No threshold on the profile separates these from a radix partition or a scan of consecutive rows. The code does: in both, the address comes from an access that is itself random, in a table that is a real share of the heap.

## The rule

[Before it forms sections](../crates/pass/src/rewrite/picked.rs), the pass traces each orderly access back to the loads that its address starts from. If one of those is planned as random, the ratio of the two counts is the length of a run.
Short runs of stores become a scatter, and short runs of loads a gather of lists. A value that a loop carries round counts only by its start, or `position += lengths[key]` would pass for a jump.
The cursors of a radix partition are too small to be a site, so it keeps its buffer. The core jobs' counts did not move.

## Numbers

2 GiB, 8% local, 4 threads, 4 lenders; one run each on eight reserved cores of a busy machine. Seconds:

| Phase | Before | After |
|---|---|---|
| `link_scores`, building the matrices | 40.9 | 9.7 |
| `also_bought`, the walk; lines of 32 bytes, from the width of the load | not done after 57 | 11.5 to 14.2 |
| The same with lines of 128 bytes, from the stride | | about 10 |

Whole jobs at 1.5 GiB by `bench/slowdown`, three alternate runs on a quiet machine of 32 cores, whose host was busy in the first and the last.
The commits are 6b9f7b10 and a9ca45b7, so "after" also has [fewer misses after an overflow](sections-departures-from-a-slice.md), and precedes the plan from misses.

| Job | Before | After |
|---|---|---|
| `link_scores` | Not done at 10x, twice; the third run timed out | 2.59x, 3.27x, 2.01x |
| `also_bought` | The same | 3.97x, 2.61x, 4.92x |

## Options not built

- **Let a write-combining buffer turn into a log when it thrashes.** It needs no analysis, but both fast paths at every store, and does nothing for the lists.
- **Profile at two sizes, and see what grows.** It doubles the time to tune, and the count of cursors is capped by the length of a burst anyway.
