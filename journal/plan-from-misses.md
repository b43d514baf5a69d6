# Sectors only for what would miss

## The problem

Nothing in the planner asked whether an access would miss. Any random access that could not be buffered got sectors, and took its site's other accesses and its callees along.
In [the study](study-new-programs.md), `basket-affinity`'s `products` took 6.6 s in sectors and 0.7 s untuned, and `audience-reach`'s `reach` took over 85 s in tiles and 12 s untuned. An ideal pager would have served both.

## The design

- **The profile simulates a pager** with three quarters of the job's share of the heap: 8% unless `farside tune --local-percent` says otherwise. It counts each access's faults that read-ahead would not have brought. The cache is a share of the heap, so the ratio holds for a larger input.
- **A site gets sectors in a nest only if it would fault once in 512 accesses.** That is about the price of a fault over that of a hit in a sector. Otherwise it is pinned if it fits, and left to page faults if not.
- **A tile serves neither an arena nor a random access.** An arena's lines hold other blocks, which a tile retired from under their users. A random tile fetched 2 MiB for each access until a trial stopped it.
  The runtime decides that, as it knows the block. The planner drops the nests that have nothing else, to spare them their frames.
- Private buffers are planned as before. They cost little where they are not needed, and won wherever the real pager thrashed.

**A wrong first try** reused the profile's small cache with a larger window. There a visit renews a page, and only misses move the clock, so any set under 2.7 windows soon stops missing for good.
`call-rating`'s table showed 2,315 faults in 2,097,152 random probes, and lost its sectors. Pages now leave in the order in which they came, much as in the real pager.

## What it gets wrong

- A table of fixed size is ten times larger, against the simulated cache, than in the real run. So it may get sectors that it does not need; it is then pinned, as before.
- A table that grows faster than the heap is planned in place. Its loop then [escapes](escape-from-a-crawl.md) to its general version, which every hot loop still has.
- General versions send every access through sectors, also those that would not miss.
