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
