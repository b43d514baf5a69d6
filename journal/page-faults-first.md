# Page faults first, and tiles only for sweeps

## The problem

[The escape](escape-from-a-crawl.md) leaves only a plan that crawls, and `--learn-from` had never been timed. So sixteen programs ran at 72056f73 four times: as planned, then learning from that run, which begins each long nest on page faults,
then without any tile, and without tiles on arenas. These are single runs at 2 GiB, 8% local, with 4 threads and 4 lenders, four at a time on a quiet machine. Like runs differ by a fifth.

| Far seconds | As planned | Learnt | No tiles | None on arenas |
|---|---|---|---|---|
| `audience-reach` | over 31 | 16.8 | over 31 | over 31 |
| `ledger_reconcile` | 20.6 | 13.5 | 30.2 | 29.8 |
| `citation-hits` | 14.0 | 11.6 | 9.3 | 9.9 |
| `basket-affinity` | 17.3 | **28.9** | 24.5 | 24.4 |
| `trade-marks`, its `join` | 1.5 | 1.3 | 3.8 | 2.6 |
| `fraud-rings` | 15.6 | 15.3 | 16.5 | 20.1 |
| `join` | 5.1 | 5.5 | 5.3 | 5.6 |
| `pagerank` | 5.5 | 6.0 | 5.5 | 6.7 |

Two kinds of nest were cheaper on page faults, in nanoseconds an iteration:

| Nest | Planned | Paged |
|---|---|---|
| Only tiles: `basket-affinity`'s three | 31, 4, 84 | 20, 3, 46 |
| `audience-reach`'s three | 154, 222, 487 | 54, 169, 114 |
| `fraud-rings`, `citation-hits`, `title_similarity` | 18, 11, 10 | 13, 6, 8 |
| But `stock-ledger`, `pagerank` | 36, 8 | 55, 10 |
| Sectors on sites that fit: `call-rating`'s `rate` | 443 to 782 | 33 to 41 |
| `customer-dedup`'s `generate`, `referral_network`'s count | 135, 153 | 35, 70 |

The first kind pays for a check at each access, and gains only what read-ahead gives too. The second kept its sectors because its site [was to be pinned](plan-from-misses.md#the-design); where that failed, each hit was dear.

## The design

- **A nest whose plan has only hints begins in its original version.** It tries the plan once page faults have cost more than a third of its own work, which is what checks add.
- **So does a nest that the simulated pager has served,** if it has sectors, many cursors or gathers through an arena, and no buffer on a large array. Its first faults count for nothing, until they could have filled local memory. After that it tries the plan if they cost twice its own work.
- **A tile fetches only after a step from one line to the next.** A jump, a wandering range and a random access are left to page faults. That deleted the tile's adaptive width, its memory of retired lines and its time limit.
- **A way is judged by the end of its last stay.** A plan that began to crawl late, as its table grew, used to be remembered by its healthy start, and so drew its nest back from the general version.
- **The general version gives the plan another try,** after at least sixteen times the price of a move, and later still if the crawl was severe. In 4 of 13 runs of `join` at 16 GiB on 120 lenders, the probe left for general code after 2 s and stayed, which took 28 to 40 s in place of 18.
  Healthy general code had no reason to leave. This mend has only a simulated test, and why the probe crawls at first is not known.

## Measured

Single runs on crowded hosts, each job on four cores of its own, at the same size. "Before" is 72056f73 or the commit before the rule. Every run that ended was right. The rules were not timed apart, except as the phases show.

| Far seconds | Before | After | By which rule |
|---|---|---|---|
| `basket-affinity` | 23.7, 23.3 | 7.5 | Many cursors on page faults: `products` from 17 to 0.7 |
| `call-rating` | 24.3; 10.7 on another host | 7.2, 7.2 | Sectors on page faults: `rate` from 18 or 5.2 to 1.7 |
| `ledger_reconcile` | 18.6 | 15.1 | Only hints |
| `stock-ledger` | 12.0 and 12.5 on another host | 7.7 | Not known |
| `customer-dedup` | 19.6 | 19.6 | `generate` from 4.4 to 2.0, but `match` and `cluster` were slower |
| `pagerank`, alternately | 5.9, 6.5, 6.7 | 6.0, 5.8, 5.9 | |
| `audience-reach` | over 31 | over 30 | None: its two nests with sectors keep their plans. A recorded run brought it to 16.8 s |

**Next:** find why the simulation does not serve `audience-reach`; count iterations alike in all ways, or show that they are; and let a learning nest outlast its cold start.

## Look-ahead that stands down

`tests/programs/speculation/containers.cpp`, held in the general tier, had gone from 49 s to over 200. There were two causes.

| Cause | Mend | After it |
|---|---|---|
| Its slice makes no stores, so `while (!tree.empty()) erase` never ends there. Each batch burnt a million trips, for about 300 iterations | A slice that has run dry gets 500 trips for each sector that it fetched: the price of a miss | 69,000 faults served in 40 s, where 11,000 were in 30; not done |
| A nest that walks lists kept its frame in the general way too, and so went back and forth | It keeps it only on page faults | Done in 42.6 s, on a crowded machine |

A slice with nothing to fetch also rests if its pinned objects fit in the processor's cache. That has not been timed.

Under a load of 200 on 32 cores its test, with the tuning, still took 394 s. It had taken 295 s under a like load without these mends, so they are no cure for crowded cores.

## A verdict that stuck on crowded cores

`a_tile_that_uses_little_of_its_lines_gives_up` once kept its plan for 600 s under that load. By reading, a tile retired its lines outside the time that counted as a wait, so crowding made that look like the program's own work, which excuses a crawl.
The whole step now counts as the wait, and that nest begins on page faults, whose waits are counted and not timed. The failure was not reproduced.

## What failed

| Guess | What happened |
|---|---|
| Tiles on arenas can go, as the study proposed | A second time, no. `trade-marks`' `join` sweeps an arena, and took 4.8 s without them and 2.4 with, on a disturbed host (d40c7e04 has that design). The rule of steps needs no test for arenas |
| `churn-features` has a useless slice | Its slice foresees nearly all: 12,000 misses in 57 million events. The time is the price of a sector |
| `join` still loses at 2 GiB | It took 5.1 s, as before the trials went. The cause of the 6.4 s at 7d034238 was not looked for |
| A slice without pinned objects can rest | One that only forecasts then never began. A test found that |
| A failed try shows what page faults cost | After a write buffer, `basket-affinity`'s transposition took 155 µs an iteration on them, as every page was on the lenders. It has to begin there |
| A learning nest may risk a sixteenth of its time | It saved a tunable, and broke the bound on a good plan's second night |

## What it costs elsewhere

On a quiet machine, [`pagerank` with 16 threads and `trade-marks` lost](main-job.md#after-warm-buffers-shorter-loops-and-page-faults-first) in the commit that has this rule, and both read more by faults. `basket-affinity` gained a sixth there, and not two thirds. [The causes](buffers-of-an-ended-loop.md) were an ended loop's buffers, and the narrower tile.
