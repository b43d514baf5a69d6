# Cliffs: loops with nothing running ahead, and false accounts

## The problem

A study of the ten programs of `bench/programs/unseen` (e301a37, 4 GiB, 8% local, 4 threads) split 2,600 thread-seconds of overhead. Over half was not the general tier's own cost:

| Cause | Share |
|---|---|
| Nothing runs ahead: a function over the pass's effort, misses in `realloc`, a nest that walks a list | 43% |
| Appends to tens of thousands of vectors | 16% |
| The general tier, working as designed | 14% |
| Chains through sectors, while most of the budget holds idle lines | 12% |
| Bytes in bulk, and planned gathers | 12% |
| A buffer's own work, excused as a busy link | 2% |

Unless another setting is named, the figures below are single runs at 2 GiB in 164 MiB, with 3 threads, and 4 lenders on 2 cores, on a busy machine. Trust the counts before the seconds.

## Small round trips buy a frame

`ledger_reconcile` frees hash tables of 17 MB each. That is a chain through about ten lines, and took a round trip for every few nodes.

| Option | Outcome |
|---|---|
| Charge every sector and fault to its line (the study) | 66 s to 25 at 4 GiB. But `care_pathways` wrote 161 GB and `title_similarity` 133 GB, as hot dirty lines pushed each other out |
| Charge only small rounds, only while they are frequent, and choose victims by twins' samples (the study) | 31 s. `claims_adjudication` still wrote 11 to 26 GB |
| **Charge misses and rounds of up to 16 sectors; a line costs 32 within one window, and twice as much each time it is bought again** | Chosen: [`trips.rs`](../crates/governor/src/trips.rs) |

| | Before | After |
|---|---|---|
| `ledger_reconcile`, 10.7 s all local | 53.6 s, 1,399,000 rounds | 13.9 s, 45,000 rounds |
| its `close_books`, 0.8 s all local | 32.5 s | 2.3 s |
| `tests/programs/regions.c`, 256 MiB in 96, general | 11.8 s, 157,000 misses | 0.46 s, 4,000 misses |

The floor of `close_books` is its all-local time and one fetch of 1.4 GB, about 1.0 s. The later runs also have the next section's changes, but for the table below, which shows this change by itself.

Where hot lines are dirty and do not fit, it trades round trips for bytes. These runs are of 1 GiB in 82 MiB:

| | Without | With |
|---|---|---|
| `invert` of `title_similarity` | 35.1 s, 399,000 rounds; read 2.5 GB, wrote 4.2 | 29.5 s, 188,000 rounds; read 6.1 GB, wrote 9.4 |
| `join` of `claims_adjudication` | 22.1 s, 360,000 rounds; read 7.6 GB, wrote 2.5 | 20.2 s, 236,000 rounds; read 4.0 GB, wrote 2.8 |

The price is a constant, measured on loopback. On a slow link a line costs more trips than that, and the first row would be a loss; we have not run it there.

## True accounts

- **Only waiting is excused,** beyond 4 cycles for each byte. `watch_sessions` fills its records out of order, so its write-combining buffer was called for nearly every store, and 24 cycles a byte passed for a busy link.
  Its `generate` went from 8.2 s to 1.3, against 0.6 all local. Waits are still excused up to 24 cycles a byte, which is what keeps `rollup` on its plan when lenders have few cores: with four on one core it read 7.1 GB before and after, in 6.7 and 6.6 s.
- **The allocator's copies and fills count** like the program's own. In the study `card_velocity` missed 3.9 million times in `realloc`, unseen by the governor and its twin, and did not end its first phase; 450,000 times once those counted.
  We wrote a small test of this and dropped it: its other misses woke the twin with or without the change.
- **Pins lapse under general code,** by the same rule as in a frame: after 2 s unused, or when the arena has outgrown its room. The study ended all pins at once, which would make each lost trial of the general version fetch them again.
  It saw the join of `claims_adjudication` go from over 72 s to 46. We did not measure this change by itself.

## A function over the effort budget

The study took the twin of `care_pathways` to have 39,500 blocks, and advised a more compact form. We built that first, and the estimate fell only to 37,300. The estimate was wrong: it charged three blocks for every call of a fast path,
and a twin with many entries has thousands that only add an offset. Counted truly, that twin has 5,100 blocks. Tuning takes 45 s as before, and the first 25 s of `ingest` take 6,000 faults, where the study counted 5.9 million at 4 GiB.

The compact form stays as a second attempt, for hot functions with thousands of accesses. A function that exceeds the budget even so is still left out.

## Memory from an untuned caller

The planner knew memory only by a call in tuned code. Allocations with no such call on their stack now share one site, if tuned code touches them. No call is tagged for it, so small ones stay where they were.

## Programs that we did not look at

Three of the corpus, at 512 MiB in 82, before and after all the runtime's changes here. The runs alternate.

| | Before | After |
|---|---|---|
| `map_join` | 2.2, 2.2, 1.7 s | 2.7, 2.2, 1.7 s |
| `chained_join` | 3.9, 3.4, 3.6 s | 3.9, 2.7, 2.8 s |
| `dijkstra` | stopped at 29 s | 30.1 s |

The first two move the same bytes as before.

## Attempts to break them

A tester who had not written the code found nothing wrong. The differential fuzzer's loops agreed on 42 new seeds: 91000 to 91025, and 92000 to 92015.
A tuned library ran on three threads over an untuned caller's memory from `malloc`, `calloc`, `mmap`, the stack and a static array, with plain and atomic updates. The caller freed and reallocated it between the calls,
and in a callback from the middle of a loop. The answers were the stock ones at three sizes, in budgets of 48 to 160 MiB. Nothing was aimed at a twin over the effort budget.

## Not mended: a nest that walks a long list

`adjudicate` in `claims_adjudication` iterates over hash tables, and sorts a short vector of pointers at each node. Its planned version ranks the list, but no slice sees into the sort, which fetches one record at a time.
At 1 GiB it takes 0.7 s all local, and no far run ended within 22 to 28 s.

| Option | Misses and faults | Rounds |
|---|---|---|
| As planned | 487,000 in 28 s | 643,000 |
| A general version, if the links are under a 32nd of the nest's random accesses | 369,000 in 23 s | 610,000 |
| And the twin remembers all links of a large table, and fetches 256 nodes at once (881a0ee1, reverted) | 465,000 in 24 s | 738,000 |

The last row also had cheaper rounds from other work, and we did not check that the links were ever used. We had guessed that the chain held the twin back. But most misses are in the sort's comparator, so the twin probably
loses its way in a sort of unknown values, and never reaches the next node. What we would try next: plan the nest and its callees' short nests on the shared cache, so that the slice's fetches for the loop after the sort also serve the sort.
[That has since been done.](lost-slices.md)

## Not mended: appends to tens of thousands of vectors

The study blamed the number of cursors. But in `invert` of `title_similarity`, with 23,000 cursors a thread, the write-combining buffer's blocks never shrank below 8 KiB, so it never ran out of them. By reading, growth is the cause.
Once in about a hundred appends a vector is copied and freed; both conflict with the buffer's claim on the whole arena, so every block drains, and the copy then faults. The governor rightly leaves for the general tier, where the phase takes 59 times its all-local time.

Smaller blocks cannot help. Nor is it enough to drain only the vector's own blocks: 770,000 growths at 2 GiB would still wait for a read each, about 40 thread-seconds by estimate. The copies must be put off and fetched
in rounds, and the frees with them. The floor is then about 1.1 GB of appends and as much of copies, a few seconds. That needed a new rewrite, [which came later](growth.md).

## Where they stand

With the bundled rounds and the paging by runs that came at the same time, one run each, all right: `ledger_reconcile` 1.5x at 2 GiB; `card_velocity` 6.8x and `care_pathways` 12.6x at 1 GiB.
The last two now run ahead, and what remains is the general tier's own cost: `care_pathways` takes 520,000 rounds.
