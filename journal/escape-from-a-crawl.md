# One escape from a crawl, in place of trials

## The problem

[The first governor](governor.md) timed each alternative of a loop for a few milliseconds: its version, its use of sectors, three modes for each section, and each slice.
[A study of twenty programs](study-new-programs.md) found that such a trial cannot measure what matters, which is a change of home: lines that become shared, or pages that become resident.

- Trials of single sections prevailed in 4 of 83 nests.
- One binary's `match` took 31 s in one run and 89 s in the next. A merge stayed in general code at 822 ns an iteration, although its original had measured 139.
- Trials won by chance whenever lenders were crowded, so reports had *excuses*. An excused nest was never judged: two programs' `generate` took 22 to 31 s, and 4 to 17 without excuses.

## The design

A nest has three *ways*: planned, general and paged. It begins on its plan, or on page faults if it has none. [The policy](../crates/governor/src/escape.rs) moves it only out of a crawl.

- **A crawl is counted, not timed.** No wait counts for more than 100 µs, nor a fault for more than 400, and each iteration is allowed 200 ns and twice its own time. So a stream that waits for a slow link, or a sweep by page faults, never crawls: it waits once in thousands of iterations. That replaces all excuses.
- **A plan also crawls if the runtime's own work exceeds that allowance.** It then turns to page faults first. The sampler has that time already.
- **Running time is the thread's processor time,** so waiting for a core or a lock blames nobody. No call into the runtime reads a clock for the governor any more.
- **A way is judged by its whole last stay.** A move needs a loss of 0.1 s, and each doubles that. So stays soon outlast a change of home of any size, and the mistakes add up to about the last one.
- **A frame whose sections are all on page faults stands in for the original version.** So a thread no longer has to wait for a safe moment to leave its plan.

## Learning from a run

A plan that is slow without crawling can be told only by comparison. `--stats` lists each loop's seconds and iterations in each way, and `--learn-from FILE` starts from those.
A loop that took over 0.8 s and has never run on page faults begins on them. If that loses a thirty-second of the loop's recorded time, and at least 0.1 s, it falls back on the cheapest known way, and later runs begin there.

## Measured

Far seconds on a quiet machine of 32 cores: 2 GiB, 8% local, 4 threads, 4 lenders, four jobs at a time, three alternating runs. "After" is 7d034238, which also [plans from misses](plan-from-misses.md); the two changes were not timed apart.

| | Before (5ccb32c4) | After |
|---|---|---|
| `ledger_reconcile` | 27.0; twice not done when the run was stopped | 16.2, 20.0, 24.6 |
| `basket-affinity` | 10.2, 11.2, 10.8 | **23.2**, 6.6, **20.0** |
| `stock-ledger` | 10.0, 9.3, 7.2 | 8.8, 11.7, 11.5 |
| `join` | 4.5, 4.8, 5.1 | **6.4, 6.4, 6.7** |
| `pagerank` | 5.8, 6.4, 5.4 | 6.1, 5.4, 6.6 |
| `rollup` | 2.9, 2.9, 2.7 | 2.7, 2.8, 2.7 |

So this is less code, but no gain across the board. **`join`'s loss is open.** It moves the same bytes, its hot loops have the same sections, and in one crowded run no nest left its plan.
The first suspect is what trials used to switch off: a slice's processor prefetches, and forecasts. `--without governor` on 5ccb32c4 would tell, as it leaves those on. The second is [a copy of the probe that lost its section](plan-from-misses.md#what-failed).
`--learn-from` has not been timed on any program.

**Open:** `basket-affinity`'s transposition spends 15 s in a write buffer in some runs, and escapes within a second in others. Its reports are counted, so why the debt does not reach the price is unknown.
A nest that walks lists can also look ahead for seconds without a report that counts, as at `ledger_reconcile`'s line 127.

**Also open:** `tests/programs/speculation/containers.cpp`, held in the general tier in 48 MiB, took 49 s at aa677c28 and was stopped at 200 s at 12168ca7, in one run each.
It moves no more bytes. It spends 146 s looking ahead at lines 32 and 34, where line 34 took 10 s before, and line 32 less than that. Its test was already slow at 7d034238, so the suspect is again that nothing switches a useless slice off.

[A later page](page-faults-first.md) times `--learn-from`, and has the causes of these.

## Wrong guesses

Each was found by the first runs of real programs, and by no simulated nest.

| Guess | What happened |
|---|---|
| Every wrong plan waits often | `seller-trust`'s write buffer took 610 ns an iteration, nearly all of it running. On page faults that loop takes 35 ns, and its phase 2.0 s in place of 12.2 |
| A tile that thrashes is waiting | It is mapping, so its time counted as the program's. A line now counts as one wait |
| A fault costs a round trip | It cost 370 µs in `ledger_reconcile`, whose probe therefore never crawled |
| A long gap between polls means that the thread was elsewhere | It was looking ahead, or in a crawl, and those reports were dropped |

## Options

| Option | Outcome |
|---|---|
| Trials of the whole job, all tuned against all paged | Failed in the study: of 15 programs it helped 6, cost 5 a tenth or more, and doubled one |
| Keep the trials, and drop their excuses | Not built: the excuses were what kept [forty jobs](fleet-on-one-machine.md#with-the-governor) on their plans |
| Judge a crawl by the time in misses | Not built: on crowded lenders a healthy plan looks the same, and its recorded cost then makes any rival look cheap |
| Leave general code now and then, to see whether it is still needed | Not built then, but [later](every-verdict-expires.md): a tax of 6% and a recall each time. It is left if it fetches nothing, crawls itself, or costs more than a known way |
| Have `farside tune` time alternatives on a private cluster | Not built: at a tenth of the size, the budget is less than the runtime's own memory |
| Keep the choices in the tuned file | Not built: a nightly job would rewrite its own executable, and the statistics have the figures already |

## What it gives up

- A nest with one bad section leaves its plan as a whole.
- A plan that is slow, but within 200 ns an iteration, is kept on a first run.
- A slice always makes its processor prefetches and forecasts. The trials could switch those off.
- Copies of a loop that have one line and the same kinds of section share their record.
