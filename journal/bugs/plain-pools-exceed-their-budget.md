# Plain pools of forked children exceeded their budget

**Status:** mended, but for [pools whose least sizes do not fit](far-workers-thrash-in-a-small-budget.md).

- **Found by:** a test from outside, in which numpy with a `Pool(2)` took 359 MiB of 200, at times in silence.
- **How it showed:** each child of a pool sums, rewrites or sorts slices of its parent's array, which is larger than the budget. See the table.
- **Causes and fixes:**

| Cause | Fix |
|---|---|
| The windows of children that only read could take the whole budget together, and their parent kept half of it besides | Windows of over 12 MiB take part in the division, like one process. They grow only into room that others have left |
| Whatever had no far heap counted only up to half of the budget | It counts in full while the least caches fit beside it. Beyond that, only a busy process gets half |
| The lines that a fork evicts stay in the parent as spare frames, and the agent sees a new child only after 200 ms or more | A fork frees spare frames until each living child has 32 MiB, up to half of the cache |
| A worker's "inherited" size was its resident size when it began, with all that it had already written. Those pages counted twice once it adopted them, so the agent took the budget for hopeless | The agent lowers that figure to what is still shared |
| Each small child could write a sixteenth of the budget before it became a worker | Together they get a quarter, and each at least 16 MiB |

Peaks of the proportional sizes in MiB, sampled from outside, with TLS, in single runs on four busy cores. Each column has the fixes of those before it.

| Pool | Budget | Before | The first two | The fifth | The third and fourth |
|---|---|---|---|---|---|
| 2 that sum | 200 | 383 | 227 | 212 | 187 |
| 2 that rewrite | 200 | 280 | | 239 | 203 |
| 2 that sort | 200 | 202 | | | 205 |
| 8 that sum | 800 | | 920 | 912 | 747 |
| 8 that rewrite | 800 | | 1,051 | 1,043 | 784 |
| 8 that sort | 800 | | 753 | | 748 |
| 3 of pandas | 192 | 269 | | | 266 |

- **Test:** `budgets.rs`: `children_that_read_their_parents_heap…` and `workers_that_write_over_their_parents_heap…`; one in `governor/src/processes.rs`.
- **Cost:** none showed in these pools' times. Children that read a table at random have less of it than when they took it beyond the budget, and so has a far process beside a local one of over half of the budget.
  A window needs some tenths of a second to grow past 24 MiB. After a fork, the parent may have to fetch up to 32 MiB for each living child again.
  Children become workers sooner, and then need room on the lenders: twelve that each rewrite 38 MiB in a budget of 640 reserved 798 MiB for 462, and stayed at 498 MiB for 741.
  On lenders that were sized for the parent's table alone, what they adopted filled the cluster, and a worker's next small `malloc` was refused. That job used to pass, beyond its budget.
  That also costs time, if together they rewrite over a quarter of the budget and each under a sixteenth. Eight that rewrite 400 MiB in 1,000 took 1.7 and 1.6 s in up to 736 MiB, where b145d9d3 took 0.7 twice in 898.
  With three times the sizes it was 2.4 and 3.2 s against 1.9 and 1.5. A half in place of the quarter would restore that, but with their inheritance and their windows it leaves no room to become workers in.

**A wrong guess:** that the agent's count of small children would do for the last cause. Twelve children wrote 38 MiB each before its next look, in one run of four, and the job peaked at 702 MiB in 640. They now also go by the guardian's count.

**What is left.** Two sorting workers in 200 MiB and three of pandas in 192 are starved, and so get 32 MiB of cache each beyond the budget, with a warning. The other choice is a crawl.
In the pandas job 57 MiB are pages that the workers have inherited and hardly use. Leaving them a sixteenth of the budget in place of a quarter would save 36 of its 74 MiB of excess, by that sum.
It was not built: a pool that shares a table of that size would then read it through one window each.
