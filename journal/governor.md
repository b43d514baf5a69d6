# One governor in place of twenty controllers

**The trials that this page describes have been [replaced](escape-from-a-crawl.md).** The batches and the budget are as below.

## The problem

A plan comes from a small input, and is a guess about the large one. Where the guess was wrong, the job fell off a cliff:

| Program, at e79b322 | Tuned | Untuned | All-local |
|---|---|---|---|
| GAP `cc` | 27-32 s | 7.8 s | 1.4 s |
| SQLite, 8% local | 58 s | 23-29 s | 11-14 s |
| `join`, 8 GiB at 2% local | not done in 90 s | | 13.5 s |

Each earlier cliff had been met with a controller of its own, about twenty in all: one counted a stream's short runs, one a gather's
wasted hops, one the quarrels between two sections, and so on. Each had its own thresholds, each watched a proxy for time, and none
could see a failure that it was not written for. Unless another machine is named, the figures here are from 8-core EPYC machines,
with 4 threads, 4 lenders, 4 GiB of heap and 8% of it local. Runs there vary by 10-20%.

## The design

Measure what we care about, which is **time for each iteration**, and try the alternatives.

- The pass emits both versions of a loop nest. Both count iterations in a register, and either can jump to the other at the
  header of the outermost loop.
- A nest has a few *choices*: its version, its use of the shared cache, and for each section whether to use buffers, mapped lines or faults.
- Threads report iterations, time, and the time that each choice was to blame for: its stalls, and its work in the runtime.
- Blame decides only **what to try, and how soon**. A trial's measured time decides what stays. So wrong blame delays a good trial or
  causes a lost one, and lost trials are held to 3% of the nest's time.
- [`governor`](../crates/governor/src/lib.rs) has no clock and no I/O. `FARSIDE_GOVERNOR=FILE` records a run's reports, and
  the tests replay such recordings. Of two timed tests of tiles, one became a replay, and the other waits for its outcome with no mark on the time.

Three controllers are left: the trials, the length of a slice's batch, and the division of the budget. A fourth small one,
the length of read-ahead after a fault, has no loop to time.

## What was tried

| Design | Result | Lesson |
|---|---|---|
| 1. Try a rival as soon as a section's overhead is a large part of the time, and forget old trials whenever the cost surges | `join` 1.8x, reading 17.9 GB. A healthy gather spends much of its time in the runtime, and each phase of a job looks like a surge. | Overhead alone is no evidence of failure. Credit now grows with the *square* of overhead against the program's own time. |
| 2. Offer a gather mapped lines as a middle way | Always lost, and expensively: it fetches 2 MiB for 8 bytes | Dropped. Faults map a line whole if it is hot, which covers the case. |
| 3. Time everything that a nest does | Rivals won against a plan that was still loading a pinned object, and stayed | Time spent on such investments is left out of a period. |
| 4. The same patience for every nest | `star_join` 25 s → 55 s. Trials cut off the sampled walk of a list before it had paid. | A nest that starts late in a job waits longer, and a trial that leads back to the plan runs longer. |
| 5. Keep the countdown to the next report in the frame | The program's stores may alias it, so the compiler could not keep it in a register | It lives in a stack slot, which becomes a register. |
| 6. Let a nest that does without the shared cache give that cache's room to pinned objects | `join` 19.6 s, with 325,000 faults: pins grew until they were evicted | Removed. |
| 7. Do not drain buffers between OpenMP's chunks | No gain | Reverted (5784322). |

The replay tests found two flaws that no timed run had shown. A mode that kept losing could keep another from ever being tried, and a
mode's price could grow until a nest that came to need it waited for longer than it had run.

## Wrong guesses

- *The countdown and the second entry to the loop are what slows `join`.* Neither mattered. When the planner stopped assuming that 8% of the
  heap is local, it marked for the shared cache every access of a nest that *might* need it, including those to small local tables. Those
  checks cost `join` 12-20% and `bfs` 40-50%. Accesses that ran often in the profile and never touched far memory are now left alone.
- *A nest's cost is in its iterations.* SQLite's sorter enters and leaves a nest for a few iterations at a time, at about 60 ns a pair.
  Entering now counts as overhead of the planned version.
- *Trials that take 3% of the time cost 3%.* A lost trial of page faults leaves whole dirty lines behind, which are written back later. `rollup` read up
  to 17.5 GB in place of 14.2, because a single long stall was enough blame to start one. Blame is now taken over recent periods, and a nest
  whose overhead is below its own time is left alone for seconds. It reads 13.5-14.0 GB.

## Spare memory goes to what is swept again

At e79b322, `pagerank` fetched and wrote the same bytes whether it had 8% or 32% of its memory local: only objects that are used at random were ever pinned.
One of the deleted controllers had hidden part of that, by mapping a write buffer's object when its runs were short, and without it the job wrote 18.2 GB in place of 16.5.

Now an object whose sweeps have moved three times its size bids for whatever room is spare, and gives way to any other bid. The rule is the one for renting
skis: if no further sweep comes, it has added a third to that object's traffic. `pagerank` at 8% reads 22.2 GB and mostly writes 15.8.

## A busy link is nobody's fault

With 16 threads, or with 4 threads on two lender cores, a healthy `rollup` waits most of the time, and so its field streams were tried as mapped lines. Those move
ten times the bytes and slow every other thread, and they sometimes won: it read 66-73 GB in place of 57, and 17-30 GB in place of 14. There were two causes.

- Time was the only evidence. Now a nest that moves at most three times the bytes that it uses, in bulk, has no section to blame.
- A nest's first report after a long absence included the time that the thread had waited in *other* nests. That raised its usual cost fivefold, so that any rival looked cheap.

On two lender cores it now reads 14.2 GB, as it does with `--without governor`. When waits outlast a trial that is not enough: see [forty jobs](fleet-on-one-machine.md#with-the-governor).

## A cold start is no evidence

With 16 threads, `join` took 13.5-15.5 s, against 11.2-12.1 s `--without governor` and 12.3-12.5 s at e79b322. Its recording showed trials of the general
version in three healthy nests, each costing 0.1-0.3 s, and a rival that won against the nest's first 100 ms. There were two causes.

- Whether the general version might gain was judged for each report of a millisecond. A report that held one stall and few iterations always said yes. It is now judged by the nest's usual cost.
- While one thread loads a pinned object, the others wait behind it on the same links. Only the loader's own time had been left out. Now all reports of that time are.

In two pairs of runs it then took 12.1 and 10.6 s, against 11.8 and 11.7 s without the governor.

Three guesses about the store were tried at the same time, and none showed through the noise: that polling lenders slow the job's
hyperthreads (a pause between polls; no polling), and that a round should ask fewer lenders (a far higher price for each further send).

## Tiny requests are no bulk

`wide_table` fills fifteen of every sixteen cells, so its write buffer sent about 120 bytes a request. It moved no byte in vain, and so was excused as waiting for a
busy link: the loop took 6-14 s, where page faults take 2.3 s. A request now counts as at least 512 bytes, and the governor leaves that plan within a tenth of a second.

## The laws, measured

On 49eadfa, at 4 GiB with 4 threads and 4 lenders; SQLite has its own input. The six corpus programs were named before the first of these runs. Figures are slowdowns, and medians of three,
but for single untuned runs of all except SQLite. The left half and the right half of a row come from different machines. "Stopped" is at 4x for the core jobs, and at 6x for the others.

| | 4% | 8% | 32% | 140% | Tuned at a tenth | At a fiftieth, on one thread | Untuned, 8% | Untuned, 32% |
|---|---|---|---|---|---|---|---|---|
| `join` | 5.18 | 1.26 | 1.16 | 0.86 | 1.28 | 1.52 | stopped | 1.95 |
| `rollup` | 1.11 | 1.02 | **1.34** | 0.95 | 1.17 | 1.19 | stopped | stopped |
| `pagerank` | 1.38 | 1.53 | 1.54 | 0.95 | 1.80 | 1.91 | stopped | stopped |
| SQLite | 4.05 | 2.98 | 2.49 | **1.25** | 3.33 | 3.05 | **2.40** | **1.65** |
| `bfs` | 1.40 | 1.74 | 1.01 | 0.91 | 1.93 | 2.13 | stopped | 1.39 |
| `group_by` | 3.26 | 3.61 | 4.09 | 0.45 | 2.56 | 3.17 | stopped | stopped |
| `merge_join` | 3.05 | 2.30 | 2.01 | 0.88 | 2.36 | 2.40 | 2.99 | 2.61 |
| `star_join` | 1.53 | **1.94** | 1.33 | 0.90 | 2.18 | 2.28 | stopped | stopped |
| `string_join` | 2.09 | 1.69 | 0.84 | 0.69 | 1.83 | 1.65 | stopped | 1.09 |
| `union_find` | 6.13 | 5.55 | 4.43 | 1.01 | 5.44 | 5.20 | stopped | **1.18** |

| Law | Verdict |
|---|---|
| Tuning costs at most 25% | **Missed** by SQLite (39% at 8% local, 51% at 32%), and by `union_find` at 32%, which takes nearly four times as long as untuned. |
| A step up in memory costs at most 25%; 1.1x at 140% | **Missed** narrowly by `star_join` (27%) and by `rollup` (31% in ratio, 7% in seconds), and by SQLite at 140%. |
| Within 4x at 8 GiB and 2% local | Met: `join` 3.41, `rollup` 1.10, `pagerank` 2.50. At e79b322 `join` did not finish. |
| A fiftieth costs at most 30% more than a tenth | Met by all ten. |

**A new cliff.** At 4% local, `join` takes 5x in most runs and 1.5x in some; e79b322 took 1.7x. Its counters, 65 MB, are pinned in a budget of 145 MB. Buffers then grow to their limit of half the budget,
which expels the counters, and never shrink, so every later bid is refused. The budget is a little smaller than it was, now that the job's own footprint counts. Buffers should not grow at the expense of
a pinned object that is worth more. That is not mended, because a refused buffer can be a cliff too.

## No trial is frozen

**Problem.** Reports were dropped during congestion if the nest followed its plan, and that test overlooked forecasts. So a trial without them could not end
while any wait of 4 ms kept renewing the congestion, and each batch of 1,024 rows then paid a round trip. [With 16 threads](study-data-path.md) two runs of `join` in three
stayed so for nearly the whole probe, and lost 6 s. Reports that wait behind the loading of a pinned object could freeze any trial in the same way.

**Now** the governor itself decides which reports to pass over, and a trial that gets no others for one of its periods ends, on the side of the plan.
Adding forecasts to the old test would have cured only this case. A forecast is also blamed for its slice's time only if under half of what it fetches is used:
the slice would take nearly as long without it, and `join` had four or five such trials in a run.

A thread that has been outside the nest still gives no report, and ends no trial. Its time there is small, and a nest that runs in short bursts could otherwise never finish one.
