# Sectors only for what would miss

## The problem

Nothing in the planner asked whether an access would miss. Any random access that could not be buffered got sectors, and took its site's other accesses and its callees along.
In [the study](study-new-programs.md), `basket-affinity`'s `products` took 6.6 s in sectors and 0.7 s untuned, and `audience-reach`'s `reach` took over 85 s in tiles and 12 s untuned. An ideal pager would have served both.

## The design

- **The profile simulates a pager** with three quarters of the job's share of the heap: 8% unless `farside tune --local-percent` says otherwise. It counts each access's faults that read-ahead would not have brought. The cache is a share of the heap, so the ratio holds for a larger input.
- **A site gets sectors in a nest unless it would fault less than once in 4,096 accesses.** Otherwise it gets a tile. But a site of up to a sixteenth of the heap keeps its section, as it will be pinned.
- Private buffers are planned as before. They cost little where they are not needed, and won wherever the real pager thrashed.

## What failed

**The first simulation** reused the profile's small cache with a larger window. There a visit renews a page, and only misses move the clock, so any set under 2.7 windows soon stops missing for good.
`call-rating`'s table showed 2,315 faults in 2,097,152 random probes, and lost its sectors. Pages now leave in the order in which they came, much as in the real pager.

**A mark of one fault in 512 accesses,** which is about an ideal fault's price over that of a hit in a sector, took the sectors from `call-rating`'s subscribers. The real pager then faulted 109,000 times in place of 4,000, and that phase took 11 s.
It has less room than the simulated one, brings runs of pages, and writes them back.

**No tiles on arenas, and none for random accesses,** as the study proposed, with no frame for a nest that has nothing else. d40c7e04 has that design, and 43da0545 reverts it.
Single runs at 2 GiB, with 4 threads and the lenders on 8 cores:

| | No tiles on arenas | With them | With random tiles too |
|---|---|---|---|
| `audience-reach`, `index` | over 27 s | 9.3 s | 12.2 s |
| `ledger_reconcile`, faults of its probe | 76,265 | 12,374 | 13,000 in the whole job |
| `stock-ledger`, faults | 10,000 | under 1,000 | under 1,000 |
| `call-rating`, faults | 109,000 | not run | 65,000 |

A tile holds the lines in use, and the real pager evicts them in their turn. The study had compared tiles with an ideal pager, and with one phase in which they thrash.
That phase is now left to [a recorded run](escape-from-a-crawl.md#learning-from-a-run). It is worth trying again once the pager keeps hot pages.

**A tile for a small hot table too** gave `join`'s counters one in a rarely run copy of its probe, and a tile has no slice to prefetch for the processor. Such a table now keeps its section.
That change has not been timed, and probably does not explain [`join`'s loss](escape-from-a-crawl.md#measured): the copy ran 3,769 of 403 million iterations in the one run that was looked at.

## What it gets wrong

- A table of fixed size is ten times larger, against the simulated cache, than in the real run. So it may get sectors that it does not need; it is then pinned, as before.
- A table that grows faster than the heap is planned in place. Its loop then [escapes](escape-from-a-crawl.md) to its general version, which every hot loop still has.
- General versions send every access through sectors, also those that would not miss.
