# Why strangers' loops forfeit the planned tier, and what they pay within it

**Problem.** We did not know which of the reasons that keep a loop from buffers and slices costs the most.

These are single runs of 72056f73 with 8% local, 4 threads and 4 lenders: at 2 GiB, and the GAP kernels at 1 GiB but for `bfs`. The machine's other cores were crowded.
Seconds are by the clock, all local and then far. Every run that ended was right. That includes five of the six GAP kernels, which had never run on far memory; `bc` did not end in its minute.

| Program | Slowdown | The loop that loses | Seconds | Tier | Why |
|---|---|---|---|---|---|
| `meter-billing` | over 10 | Appends to an array in a table's row | 5.6, over 70 | General | The loop allocates, and reads the array's header, so no growth log serves it |
| `fraud_rings` | over 18 | A search from one source along linked edges | 0.7, 50 | General | Too little to fetch at once |
| `churn-features` | over 11 | Updates under a shard's lock | 5.6, 41 | Sectors | A release in every iteration |
| | | Look-ups under a read lock, appended to a vector | 0.4, over 35 | Planned | **The append's buffer drains at every unlock** |
| `crm_match` | over 10 | Updates under a shard's lock, with text keys | 1.6, 42 | General | A release and an allocation in every iteration |
| `ledger_recon` | 10 | A probe by an atomic load, and an update of the row | 1.1, 17 | General | A sequentially consistent load counts as a release |
| | | `qsort` of a group through pointers | 0.9, 8 | General | The comparator cannot see the loop's gather |
| | | An exchange on each bucket | 0.5, 6 | Sectors | An atomic update |
| `invoice-match` | 8.6 | Insertion into a chained table | 3.3, 33 | General | **No slice: an inlined rehash, which never ran, makes the table's address depend on what is gathered** |
| | | A probe, and an atomic addition to the row | 0.8, 12 | Sectors | An atomic update |
| GAP's `bc`, `sssp` | over 4.6, 5.9 | Frontiers claimed by compare-and-swap | 1, 27 to over 40 | Sectors, general | An atomic update |
| GAP's other four | 1.5 to 3.6 | A scatter through `__sync_fetch_and_add` | 5 to 10, 14 to 26 | Sectors | A release in every iteration |
| `also_bought` | 4.4 | Two hops | 2.3, 12 | Planned | It reads 13 GB in records of 128 bytes |
| `supplier-exposure` | 3.1 | Two scatters through cursors | 5.4, 12 | Planned | **No strips beside a scatter** |
| `link_scores` | 2.5 | The same | 3.5, 10 | Planned | The same |
| `citation-hits` | 2.3 | The same | 1.6, 5 | Planned | The same, and **no prefetch of cursors that passed for a tile** |

**The wrong guess** was that the programs in the middle lose by forfeiting the plan. Those between 2x and 5x mostly keep it, and lose in the code that we generate for them.
The worst ones lose to releases and allocations in each iteration, which no private buffer can survive.

## What was mended

Each figure is one run at 2 GiB on a crowded machine, so a difference of under a third means little by itself. `perf` showed each cause before it was mended.

| Change | Why | Gain by itself |
|---|---|---|
| **A copy of an uneven size is cut into pieces that fit registers** | A record travels as `<24 x i8>`, so that undefined padding stays apart. Across a check's branch LLVM gave each byte a register: about two thirds of the instructions in a radix sort's loop | That loop: 13.0 to 9.7 processor seconds in `cdr_rating`, 11.2 to 8.4 in `click-sessions` |
| **Strips log scattered stores,** and prefetch a table that passed for a small range | A strip ran only if every scatter was pinned. In `citation-hits` two thirds of the loop's samples were on the load of one cursor | `link_scores`' matrices 8.9 to 7.7 s; `supplier-exposure`'s build 11.5 to 9.4; `citation-hits`' transposition 5.2 to 3.7 |
| **An idle core sends a lone loop's full logs,** and the sort by slab looks each line up once | The loop spent 11 ns a store on sorting, then checksums and sockets, while three cores were idle | The same three: 7.7 to 4.7 s, 9.4 to 6.7, 3.7 to 2.0. The two halves were not timed apart |
| **An append is not buffered beside a frequent release** | The pass had looked only for atomics in every iteration. The profile counts them all | `churn-features`' join: over 35 s to 4.1 |
| **A sweep that makes a call for each row is left to the pager** | Leaving and resuming the frame took a quarter of `basket-affinity`'s samples, much of it in two locked instructions | Its parse: 3.2 to 2.1 s |
| **A slice skips loops that hardly ran** | It skipped rare calls only, and Boost inlines its rehash | `invoice-match`'s insertion now has a slice, but see below |
| **More cursors than blocks go over to a log** | `sprs` transposed through 2,340 cursors in the profile, and ten times as many in the run. Each extent then drained with one store in it: 13 to 17 s, unless the loop happened to escape | With the governor off: over 38 s to 3.6 |

Whole runs, before and after: `link_scores` 2.5x to 1.7x, `citation-hits` 2.3x to 1.7x, `supplier-exposure` 2.7x to 2.3x, `cdr_rating` 2.9x to 2.1x, and `churn-features` from over 11x to 5.2x.
`customer-dedup` did not change. `ledger_reconcile` took 26 s for 23, with the same sections. The core jobs' counts are as recorded.

Three of them were then timed alternately with 72056f73, on three new seeds. That build lacked only the log for too many cursors. Seconds:

| | All local | Before | After |
|---|---|---|---|
| `link_scores` | 5.3 to 5.5 | 11.5, 12.5, 13.5 | 8.0, 8.0, 8.2 |
| `citation-hits` | 6.1 to 7.4 | 12.1, 13.1, 12.4 | 10.1, 10.0, 10.9 |
| `cdr_rating` | 1.6 | 4.4, 4.4, 4.5 | 3.5, 3.5, 3.6 |

## What failed

**The sender first waited for each log's replies,** as it does for overdue stores. It held the log's lock meanwhile, and a transposition has two logs. `link_scores`' matrices took 9.0 s, against 7.7 without it.
It now waits only if the loop has gone quiet.

**Lanes of 64 bits** would have been the short cure for uneven copies. But one poisoned byte would then poison seven others, so it was not tried.

**A slice did not suffice for `invoice-match`.** Its first 5 million iterations took 250 ns each, against 1,160 in general code. Then it crawled: 118,822 misses in 45 s with the governor off.
One of Boost's loads reads either a bucket or a node. Probably the buckets' gather so claims the nodes' arena, which the sectors use too. Such a gather should go to sectors with them.

## What to try next

1. **A sequentially consistent load is only an acquire,** and an acquire of a buffered value whose object has stood still tells the thread nothing that is newer than that claim. With both, `ledger_recon`'s probe could update its rows in a gather.
   The first alone would crawl: each thread's drain moves the object's version, and so empties the others' buffers, which drain in their turn.
2. **A scatter through a sequentially consistent `fetch_add`** is how GAP builds every graph, at 400 to 700 ns a store in sectors. One log for each slab, under a lock, would keep the threads' order, if every reader of the slab sent it first.
3. **A frame with no buffers needs no lock,** if the thread that rests idle frames pays for a `membarrier`. That would serve the nests with sectors and calls, which cannot be left to the pager.
4. `call-rating`'s slice walks a trie that lies partly in the local pool, and takes a lock in `Readable::around` whenever it changes between pool and arena.
