# Where twenty-five programs lose their time

**Problem.** [The twenty](study-new-programs.md) had not been measured since the planner was redesigned, so nobody knew which cost to mend first.

These are single runs of 72056f73 at 4 GiB, 8% local, with 4 threads and 4 lenders, four at a time on a quiet machine of 32 cores. All-local runs used huge pages.
`perf` sampled the job's cores 49 times a second, and rounded each far run up to a whole second. Runs were stopped at 10x or 140 s. Every run that ended was right.

**The median of the twenty is 4.2x. Four are over 6x or did not end.**

The last five columns are processor seconds on the job's four cores. *Own* includes slices and twins, and the C library. *General* is `sections` and `shared-cache` together, so it includes planned buffers.

| Program | Slowdown | Local, far (s) | The phases that lose (s) | Own | General | Other runtime | Kernel | Idle |
|---|---|---|---|---|---|---|---|---|
| `referral_network` | stopped at 10x | 13.2, 133 | `score` 1.0 → over 90: gathers in tiny rounds (`Records::locate`, polling); `build_graph` 4.9 → 18; `communities` 7.3 → 24 | 137 | 119 | 67 | 135 | 64 |
| `care_pathways` | stopped at 5.5x | 25.6, 141 | `ingest` 17 → over 141: twins' stores and copies, new sectors | 78 | 232 | 101 | 91 | 38 |
| `audience-reach` | 6.9x | 6.8, 47 | `reach` 2.2 → 35: sectors, recalls and polling | 60 | 20 | 29 | 59 | 11 |
| `watch_sessions` | 6.7x | 6.8, 45 | `sort` 5.1 → 37: page faults, 31 of them clearing pages | 22 | 0 | 32 | 80 | 41 |
| `fraud-rings` | 5.2x | 6.8, 35 | `dedup` 3.5 → 28: rayon's quicksort, on page faults | 27 | 0 | 23 | 38 | 48 |
| `roaming_settlement` | 4.8x | 9.0, 43 | `settle` 2.6 → 33: twins | 48 | 56 | 19 | 29 | 12 |
| `customer-dedup` | 4.8x | 7.8, 37 | `cluster` 1.2 → 14; `match` 2.2 → 11; `generate` 2.6 → 8 | 34 | 17 | 19 | 23 | 49 |
| `call-rating` | 4.7x | 4.5, 21 | `rate` 2.3 → 10; `dedup` 0.9 → 8: slices 19 | 32 | 16 | 14 | 14 | 4 |
| `stock-ledger` | 4.5x | 5.1, 23 | Four phases, 3 to 4 s each | 24 | 17 | 9 | 18 | 16 |
| `click-sessions` | 4.3x | 2.4, 10 | Radix `sort` 1.5 → 6.3: the tuned scatter's own code 11 | 14 | 2 | 6 | 10 | 6 |
| `cdr_rating` | 4.1x | 2.5, 10 | Radix `sort` 1.6 → 7.2: the tuned scatter's own code 11 | 15 | 1 | 5 | 10 | 4 |
| `claims_adjudication` | 4.0x | 14.6, 58 | `join` 5.9 → 34; `adjudicate` 2.2 → 16: twins | 45 | 76 | 35 | 48 | 20 |
| `card_velocity` | 3.4x | 25.7, 88 | `ingest` 20 → 51; `replay` 1.4 → 33: twins | 56 | 98 | 49 | 59 | 74 |
| `seller-trust` | 3.4x | 6.9, 23 | Eigen's `assemble` 4.1 → 16, on one thread | 22 | 3 | 4 | 8 | 51 |
| `trade-marks` | 3.3x | 3.1, 10 | `group` 1.5 → 4.6; `join` 0.3 → 2.2 | 11 | 2 | 4 | 8 | 12 |
| `title_similarity` | 3.1x | 11.3, 35 | `invert` 2.6 → 24: growing vectors | 41 | 15 | 17 | 25 | 34 |
| `ledger_reconcile` | 3.1x | 14.2, 44 | `match` 4.6 → 28: slices and list ranking | 48 | 26 | 26 | 45 | 17 |
| `order-revenue` | 2.9x | 6.3, 18 | `join` 2.2 → 8 | 33 | 8 | 6 | 10 | 8 |
| `basket-affinity` | 2.8x | 6.2, 17 | `generate` 1.3 → 4.7; `parse` 2.0 → 5.1 | 34 | 2 | 14 | 6 | 7 |
| `mule_rank` | 1.9x | 12.8, 24 | `propagate` 5.4 → 11 | 43 | 8 | 9 | 23 | 5 |
| Five more, by a stranger: | | | | | | | | |
| `fraud_rings` | stopped at 10x | 8.5, 86 | Single round trips: nearly all is polling | 38 | 21 | 44 | 173 | 54 |
| `crm_match` | 8.8x | 14.4, 126 | Twins in a sort by texts, and polling | 86 | 132 | 75 | 139 | 55 |
| `ledger_recon` | 5.8x | 9.4, 54 | Twins in `match` | 42 | 64 | 25 | 43 | 32 |
| `also_bought` | 2.3x | 9.3, 21 | Its slice 21 | 51 | 4 | 7 | 17 | 3 |
| `link_scores` | 2.1x | 10.8, 22 | One thread | 20 | 5 | 4 | 9 | 46 |

## By function, over all of them

| Processor seconds | |
|---|---|
| Polling for replies (`__schedule`, `poll`, `sched_yield`) | at least 250 |
| Twins' loads (`readable_view`, `load`, `Memory::read`) | at least 170 |
| Twins' stores and copies (`open_for_stores`, `copy`) | at least 100 |
| New sectors (`find_or_add`, `fetch_sectors`, `Transfer::add`) | at least 125 |
| Code inlined under `on_own_stack` | at least 60, of which 25 in four programs' `generate` and `parse` |
