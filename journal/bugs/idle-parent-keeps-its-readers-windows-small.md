# A pool that looks things up in its parent's table took 25 times as long

**Status:** mended. Siblings have since come to [share a window](../siblings-share-a-window.md), which took four at random from 5 s to 0.5, within their budget.

- **Found by:** a test from outside, just after [the windows had come under the budget](plain-pools-exceed-their-budget.md).
- **How it showed:** a parent fills 600 MiB in a budget of 500, and waits for three children that read its first 80 MiB at random. They took 25 s in place of 1, while the job held only 330 MiB.
- **Causes and fixes:**

| Cause | Fix |
|---|---|
| Any send made a process *busy*, also the write-backs by which it obeys a lower share. That fed itself: what the parent evicts is still shared with its children, so their part rises and its share falls a little more. It kept as much as all windows together | Only faults, allocations and the requests of the program's own threads count |
| Each child has a copy of its own of what it reads. If those did not all fit, all children crawled | A window is *starved* once it has fetched the same bytes five times over, if the largest window would hold them. It may then exceed its share, until it reads more than that or the budget changes |

**A wrong guess:** that the first fix would do. It mended the first reproducer, and only the smallest of the pools below.
They are numpy's, with 400 MiB in a budget of 320, and each child reads the first 64. Seconds, in single runs with TLS on a crowded machine:

| Pool | Windows outside the budget | With the bug | The first fix | Both, twice |
|---|---|---|---|---|
| 2 at random | 1.5 | 28.5 | 1.1 | 1.6, 1.4 |
| 3 at random | 1.2 | | over 12 | 4.6, 4.3 |
| 4 at random | 1.5, in 556 MiB | over 30 | over 30 | 4.8, 5.1 |
| 4 that sweep | 0.9 | 13.3 | 10.7 | 2.5, 2.4 |

Eight at random take over 30 s: no window is larger than its even part of the budget, as before.

- **Not chosen:**

| Option | Why not |
|---|---|
| Subtract the janitor's write-backs from the sends | A send carries any number of requests, so the two counts do not cancel |
| Give each window a claim of its own | A busy parent beside eight children that only sweep would keep a ninth. Not measured |
| Take the windows out of the division again | Pools that read their data once would exceed the budget again, and gain nothing by it |

- **Tests:** `crates/cache/tests/idle_evictions.rs`; `children_that_keep_reading_a_part_of_their_parents_heap_come_to_hold_it` in `budgets.rs`; two in `guardian/rereads.rs`.
- **Cost:** a plain store for each request, and a set of ranges for each window. A starved window has first fetched its bytes four times in vain.
- **What is left:** if the children read different parts, starved windows can take the whole budget together, beside their processes' other memory. The job says so. `tests/bugs/rereading-pool-exceeds-its-budget` shows it.
  And a parent that takes a fault every second still counts as busy.
