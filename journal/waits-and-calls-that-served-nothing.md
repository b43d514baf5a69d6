# Waits and calls that served nothing

**Problem.** Ordinary programs take a median of about four times their local time. We compared tuned with untuned runs, and then read each slow loop's samples for time that moved no byte.

All runs are at 2 GiB with 8% local, 4 threads and 4 lenders. Every run that ended printed what the other builds did.

## Tuned against untuned

Single runs of 0c93a12f on a quiet machine of 32 cores: six jobs side by side, whose lenders shared eight cores. Runs were stopped at 41 s.

| Seconds | Tuned | Untuned |
|---|---|---|
| `audience-reach` | **over 41** | 15.0 |
| `ledger_reconcile` | **26.7** | 18.6 |
| `basket-affinity` | 7.0 | 6.7 |
| `fraud-rings` | 21.7 | 20.7 |
| `stock-ledger` | 10.6 | 19.9 |
| `watch_sessions` | 28.1 | 36.6 |
| Nine others | 9.5 to 39.5 | over 41 |
| `referral_network`, `card_velocity`, `crm_match` | over 41 | over 41 |

So only two lose by tuning, and **neither is mended**.

## What was changed

These runs were on a crowded machine, three jobs side by side, whose lenders shared four cores. The builds took turns. Like runs differ by a third or more.

| Change | Why | Seconds before | After |
|---|---|---|---|
| **Two threads' scatters go side by side if [they share no byte](../crates/cache/src/lines/footprint.rs)** | Drains [take turns](bugs/racy-stores-leave-two-different-copies.md) where their spans meet, and those of scatters to one table always do. `title_similarity`'s `invert` waited 24 thread-seconds at its append, only 3 of them for its own requests; now 5 | `invert`: 21.8, 13.5, 18.3 | 12.5, 12.9, 13.5 |
| **A slice [compares the text keys](../crates/pass/src/rewrite/texts.rs) of a chain in sectors** | It guessed that the first node matched, so a third of `ledger_recon`'s probes missed, and the loop left its plan. The loop itself keeps `strcmp`, as each byte would cost it a call | `match`: 19.2, 13.3, 19.4, with neither this nor the next | 7.5, 9.2, 7.5, with both |
| **A guard in a slice keeps a view of its sector** for the batch | It called the runtime for each byte of a key: 28% of that job's samples | By itself, in single runs: `match` 9.1, of which looking ahead took 27 thread-seconds | 4.9, and 12 |
| **A page that a fault has mapped is used before the predictor is asked** | Code that may use sectors calls the runtime for any line that is not mapped whole. That call asked the predictor twice, in vain: 26% of the samples of `audience-reach`'s sort on page faults | Single runs, stopped at the same time: 73 thread-seconds of running | 21, for about four fifths of the iterations |

The first was timed with the same executable on both runtimes, which differed in all three changes to the runtime; that loop uses no sectors. The second, by itself, took `match` from 11.3 s on the quiet machine to 9.1 on the crowded one.
The last is a gain only for a loop that has both faults and such code. No whole run has shown it.

A scatter is copied for the comparison only if its thread has lately met another's drain, so a lone thread pays nothing. Two that share over 14,000 sectors still take turns, which bounds the memory.
The comparison is not free: `invert`'s time in the runtime rose from 9.5 to 13.6 thread-seconds.

## What it costs elsewhere

Nothing that this machine could show. The same executables took turns on both runtimes, while a test suite shared the cores, and moved the same bytes within 7%.
No sample of the three core jobs lies in the comparison of scatters. **None of this was timed on a quiet machine, or with more than four threads.**

| Seconds | Before | After |
|---|---|---|
| `join` | over 29, 21.4, 12.2 | 23.3, 14.2, 13.7 |
| `pagerank` | over 29, 16.0, 8.9 | 20.5, 10.5, 9.9 |
| `rollup`, in turns | 7.0, 8.1 | 9.7, 8.8 |
| `rollup`, both at once | 9.4, 9.5, 7.5, 5.7 | 9.2, 9.3, 7.2, 6.0 |
| `stock-ledger`, both at once | 24.4, 13.2, 13.0, 11.7, 13.4 | over 29, 12.9, 12.8, 10.5, 13.3 |
| `order-revenue` | 27.6, 15.9 | 25.2, 13.7 |
| `trade-marks` | 19.8, 10.7 | 18.6, 9.8 |
| `basket-affinity` | 13.7, 12.0 | 9.4, 10.3 |

With a lender killed or stopped for 4 s in `title_similarity`'s `invert`, and one killed in `claims_adjudication`'s `join`, each printed what it does without. The peak of local memory stayed at 151 to 153 of 163 MiB.

## What failed

| Guess | What happened |
|---|---|
| A loop with sectors on a large site, or in its callees, can begin on page faults if the simulated ones are negligible (the commit "Begin on page faults wherever the simulated faults are negligible", reverted) | `audience-reach`'s `index` did not end within 21 to 26 s in five runs, against 10 to 23 s on its plan. On its plan its lists are pinned, so their lines are whole; on faults its sort calls the runtime at every access, and it writes more |
| The same without such callees, and for the loops around nests and for wide lists (the commit "Keep the plan of a loop whose callees use sectors", reverted) | Not timed, so it was reverted. With the wider rule `ledger_reconcile` took 16.7, 19.1 and 20.2 s, against 28.1, 16.5 and 21.6: its `match` was steadier, and its `close_books` slower |
| A slice can fetch into sectors the texts that only its loop's callees read (the commit "Try fetching into sectors the texts that only a nest's callees read", reverted) | `customer-dedup`'s `match` still left its plan at once, and took 7.6 s for 7.8. We did not find which access misses |

## What to try next

1. **`audience-reach`'s `reach` is served by the simulated pager,** which sees a fault in 3,000 to 150,000 touches. Yet it begins on its plan: by reading, the planner marks brief nests, and the pass takes the loop around them, which has no mark.
   With every loop of `reports.rs` marked by hand in the plan, the job took **19.0 and 20.5 s, against 41.8 and 39.0,** and 15.0 and 15.1 untuned; each three ran side by side.
   The second design above is meant to mark that loop. Whether it does, and what it costs other programs, is not known.
2. **The inline check knows lines, and not pages.** With a bit for each page there, code that may use sectors would run on page faults at nearly its own speed, and the first guess above might hold.
3. **A slice cannot see its own batch's stores.** `customer-dedup`'s `cluster` and `crm_match`'s `merge` store a pointer to the current row and then read through it, so their gathers miss on bytes that a stream has just had. A miss could look there first.
