# Rewriting a heap beside an idle child

**Status:** 2.5 times, where it was 6. The aim of 1.3 is missed.

## The problem

Before a line changes on the lenders, the job's *keeper* copies its old bytes for the forked children. It reads 512 KiB into the job, waits, writes that to two lenders, and waits again, for one line at a time.
Four tuned threads rewrite 1 GiB in 0.45 s. Beside a child that only calls `pause`, the first pass takes 3.1 s. The aim is 1.3 times.

## Up to four keepers

The first keeper woke or started others while lines were waiting. The commit is "Copy old lines for forked children on up to four threads", and the next reverts it.
Eight lenders, a budget of 128 MiB, on 16 cores of a very crowded machine, alternately. Seconds for the first and the second pass beside the child; every word was right.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One keeper | 3.14, 0.48 | 3.03, 0.67 | 3.13, 0.57 |
| Up to four | 3.02, **4.07** | 1.50, 0.47 | 3.04, **5.14** |

One run in three gained a half, and the others made the *second* pass slow too. That was not traced; the governor may have left the stream buffer while its stores were refused. The further keepers also take lanes for which no socket is set aside, and all must share one rescue of the snapshots.

## One keeper, and copiers that run ahead

The keeper still makes every decision, so there is one wait for room and one rescue. It hands the bytes to one to four *copiers*, as the budget allows, for whose lanes sockets are set aside.
When a line is asked for and those before it have been kept, it also copies a quarter as many ahead, up to 16, but only into room that it has already. So a stream's stores are seldom refused. New shelves come one for each copier, on different lenders.

| Seconds for the first pass; the same load | Runs | Alone |
|---|---|---|
| One keeper, on busy cores | 4.03, 3.41, 3.24 | 0.38-0.45 |
| Copiers and copying ahead, alternately with that | 1.52, 1.72, 1.25 | 0.37-0.43 |
| And shelves on several lenders, a few minutes later | 0.91, 1.25, 1.24 | 0.34-0.44 |
| One keeper, on quieter cores | 2.00, 2.07, 1.92 | 0.33-0.35 |
| All of it, alternately with that | 0.87, 0.85, 0.81 | 0.33-0.35 |

No second pass was slow in the ten runs with copiers; one of the old keeper's six was. Copying ahead was not measured apart from the copiers.
A profile of the second row showed the copiers 70% idle: one shelf is one pair of lenders, and all four wrote to it.

**The price** is up to four more threads and three more sockets in every far process, and up to a quarter more lines kept than a sweep goes on to change.
The first version looked ahead past the end of the heap, at a line that had no record, and aborted; `snapshots_become_local…` caught that.

## What to try next

Any copy through the job doubles its traffic, so no number of keepers reaches 1.3 times.

| Design | Needs |
|---|---|
| Write the changed line to a new place, and leave the old one to the snapshot | No traffic at all. But sections read a line's place without a lock, and a partial write needs the rest of the line |
| Each lender copies the line within its own memory | A shelf on the same two lenders as the line, and a new kind of write that is relayed and fenced like any other |

The second looks the smaller, and works for partial writes.
