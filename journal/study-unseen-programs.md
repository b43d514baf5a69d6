# Study: where ten new programs' time goes

Of e301a37, with `bench/programs/unseen` at 4 GiB, 8% local, 4 threads. Mostly single runs on an overloaded machine: trust the counts, and ratios above 2.

| Program | e301a37 | Best with any patch | Floor (estimate) |
|---|---|---|---|
| `mule_rank` | 1.0x | | 1.0x |
| `cdr_rating` | 2.0x | | 1.9x |
| `ledger_reconcile` | 3.7-4.3x | 1.5x | 1.1x |
| `watch_sessions` | stopped at 7.9x | 3.4x | 3.2x as written; 1.5x by a many-way merge |
| `referral_network` | 4.8x | 4.4x | 1.3x |
| `roaming_settlement` | 6.2x | 6.0x | 1.6x |
| `card_velocity` | stopped at 8.5x | 9.0x | 1.8x |
| `care_pathways`, `claims_adjudication`, `title_similarity` | stopped at 7-10x | stopped at 8-11x | 1.5-1.8x |

| Cause | Share of the excess |
|---|---|
| Nothing runs ahead: a function beyond the pass's effort, misses inside `realloc`, a nest that walks a list | 43% |
| Scattered appends through sectors | 16% |
| The general tier, working as designed: 1.2-3.1 µs a sector, of which twins take 40% and transport 43% | 14% |
| Chains through sectors, while most of the budget holds idle lines | 12% |
| Bytes in bulk, mostly `std::stable_sort` | 8% |
| Planned gathers; processor time that the governor excused | 4%; 2% |

## Each experiment alone

| Change | Result |
|---|---|
| A line is mapped once its round trips have cost its price | `ledger_reconcile` 66 → 25 s. But it thrashes where hot lines are dirty and do not fit: 161 GB written |
| Pins end when a nest turns general | One join: not done in 72 s → 46 s |
| The governor excuses 4 cycles a byte, not 24 | One phase: 19-46 s → 3.7 s |
| A depth-first `stable_sort` | `watch_sessions` 89 → 32 s; 294 → 103 GB |
| `realloc`'s misses count | One phase: not done in 110 s → 78 s |
| Sixteen times the effort budget | 5.9 million faults → 52,000, and no sooner done |
| Twins suspended at a miss | A twin's steps for each real one: 7-9 → 1.0-1.3; time only 10-20% less |

## Wrong guesses

A general version for nests that walk lists, windows four times as long, half the budget for the shared cache, fetching whole heap blocks, and pruning twins' stores all gained nothing.
The twins' repeated passes were the cheap ones. An inline hit path could save 2-6% at most. A round brings 120-250 sectors, 4-10 to a request; [with 4,000 a sector costs 0.42 µs](study-machine-code.md).
