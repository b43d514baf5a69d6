# Python's packages choose by the budget

Most stand-ins that this page describes [have since been deleted](driver-python-exactness.md). 1a2f8d8f has them.

**The problem.** [Five ordinary jobs](../bench/python/nightly.py) were run with packages that had not been tuned on them, and many of their steps did not end. And where tables fitted in the budget,
tuning did harm: on a quiet machine at 4 GiB, `pandas_orders` took 2.43x tuned and 1.62x stock, and `pandas_many_to_many` 3.8x and 2.65x.

| Option | Verdict |
|---|---|
| Train more loops | Done for some of a group-by's. But pandas has over a dozen loops of `take` for each type, pyarrow cannot be built, and a tuned probe of a far table still took about a microsecond |
| Have the governor leave a tuned loop whose tables are pinned | Not built. It chooses for a loop, and a library's next call has other sizes |
| Always use sweeps | They move about 50 bytes a key, where a table that fits moves 16 |
| Have the recipe ask the runtime for the budget, and choose at each call | **Chosen.** What fits runs the wheel's own code; what does not is partitioned or gathered |

Outside a job there is no budget, and so no stand-in. A training names one in `FARSIDE_TRAINING_BUDGET`, so every tuning compares the stand-ins with the installed package.

## First runs, and after

`nightly.py --mb 1024`, a step at a time, with 105 to 170 MiB local: about 5% of the data, and the libraries' code. One run each, on a very crowded machine where the job and four lenders shared five cores.
The all-local runs were five at a time, so **ratios from this table flatter far memory**. A dash is a run that was stopped after 10 to 20 s. A star marks a first run that shared those cores with two others,
which by itself stopped a merge that took 6.5 s alone. Each later run was made just after its change, and not at the last commit. Every run that ended gave the stock answer.

| Step | Stock, all-local (s) | First run | After | By what |
|---|---|---|---|---|
| Merge | 2.3 | 6.5 | 3.4-5.2 | Keys numbered by partitions |
| `drop_duplicates`; `nunique` of groups | 2.6; 3.2 | -; - | 7.9; 5.7 | The same |
| `map`; `value_counts` | 1.4; 1.6 | 12.4 or -; 14.0 or - | 1.8; 3.1 | The same |
| Groups' `diff`; a pivot; three reductions | 1.6; 4.3; 3.5 | 12.1; -; 10.0 | 4.2; 12.5; 9.8 | The same. The reductions are still gathers |
| Groups' `count` by two keys | 6.9 | - | 10.3 | The same, and its loop is tuned |
| `merge_asof` | 1.8 | - | 5.8 | numpy gathers for pandas' `take`. The loop that fills missing rows had no plan |
| Text: merge; group-by | 3.9; 2.3 | -\*; -\* | 12.8; 7.1 | Stand-ins for pyarrow |
| Text: `sort_values` | 6.5 | -\* | 40.2 | The same; beside a compiler that also made the merge take 36 s |
| `argpartition` | 0.1 | 13.1\* | 1.0 | The moves of [`argsort`](driver-python-chains.md) |
| igraph: weak components; cores | 1.8; 1.8 | Not run; -\* | 1.2; 5.3 | Sweeps, and a level at a time |
| igraph: distances; strong components; `simplify` | 1.0; 2.5; 9.0 | Not run; not run; -\* | 2.4; 17.1; 41.3 | The same. `simplify` is unchanged |
| scipy: strong components; `dijkstra` | 4.2; 2.7 | -\*; -\* | -; - | Sweeps. See below |

These ended at first: `sort_values` by two columns 5.2 s (5.3 all-local), pandas' `isin` 3.6 (0.7), `cumcount` 8.3 (1.6), numpy's `isin` 12.1 (5.3), and scipy's breadth-first order 2.3 (0.6).

**Rooflines.** Numbering keys moves about 50 bytes each, or 17 ns at 3 GB/s, and takes 43 ns all-local. On far memory it took 118 ns. A logged `bincount` moves 32 bytes an update, or 11 ns, and takes 11 ns all-local.

## Each other change by itself

| Change | Before | After |
|---|---|---|
| `bincount` by ranges of its table: 45 million keys, 120 MiB local | 3.8 s | 1.5 s, or 33 ns each |
| `add.at` likewise | 3.8 s | **4.5 s**, with ranges of an eighth of the budget; 3.3 s with a quarter |
| Ranges of a quarter, not an eighth, in a C program that logs values | 85, 87 ns; 7.7 GB read | 67, 67 ns; 4.4 GB. A sixteenth took 115 ns |
| A library's one output goes by page faults: `pandas_many_to_many` at 2 GiB, where stock took 5.0 and 7.3 s | 8.2, 9.4 s | 7.5, 7.0 s. Its streams by faults too: 8.3, 6.1 s, which was not kept |
| Takes and joins that fit run the wheel's code: that script's merge, where stock took 2.0-2.1 s | 3.7, 3.9 s | 2.1, 2.1 s |
| So do filters, hash tables and reductions: its two steps, where stock took 4.6 and 5.5 s | 4.9, 5.1 s, beside a stock of 4.2-4.3 | 5.2, 4.2 s |

**The cost elsewhere.** In a job, pandas loads four of its extensions twice. Counting distinct keys is one more sweep of part of a column. Numbering holds 20 more bytes a key, and a logged update 4 or 12.

## What failed

- **Assignment by ranges** (2913c11c) took 46 ns an item, and the scatter takes 37.
- **Leaving the wheel tables of up to three fifths of the budget.** At 2 GiB, `pandas_orders` then took 31 s where stock took 20: its table thrashed as it grew. The bound is now a half. With partitions it took 25.4 s against 23.9.
  With the new bound it took 23.3 s against 21.3, and its last group-by 6.5 s against 3.8. **So it is still a little slower tuned** at that size, where its table is about half the budget.
- **scipy's strong components** still make a round trip for each vertex unless 30 bytes of each fit, and this graph has only four edges a vertex. No denser one was timed.
- **scipy's `dijkstra` got no plan,** and we blamed the scope, then clashing names, and then the layering. The cause was [in the planner](bugs/brief-block-gets-no-plan.md).
  With its plan it makes 2,800 faults and not 48,000, but was again stopped after 19 s, of which 12 went on looking ahead. No gain has been shown.

## Checks

With a budget of a few bytes, so that the stand-ins run on small inputs, 5,016 of pandas' tests (merges, numeric indexes, `reindex`, strings and group-by) passed, with the stand-ins loaded into the stock wheel.
So did igraph's 488, in the tuned build. The text merge and sort gave the stock answers with a lender killed during the merge.

**igraph's errors.** Of some 235 messages, eight differ from the wheel's, each only by naming the next line of igraph's source. In the four whose source was read, `IGRAPH_ERROR(...)` spans two lines: GCC gives `__LINE__` the first, and clang the last.
Once, when the lenders were full, igraph raised `MemoryError` and then crashed. That was before these changes, and was not tried with the wheel.

## Still slow

Keys with NaNs or masks, and a `MultiIndex`'s table, use the tuned tables. Text as Python objects, an outer merge on text, Dijkstra's predecessors, and igraph's weighted paths and communities have no stand-in.
