# Rewriting a heap beside an idle child

**Status:** open. One design was tried, and taken back.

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

## What to try next

Any copy through the job doubles its traffic, so no number of keepers reaches 1.3 times.

| Design | Needs |
|---|---|
| Write the changed line to a new place, and leave the old one to the snapshot | No traffic at all. But sections read a line's place without a lock, and a partial write needs the rest of the line |
| Each lender copies the line within its own memory | A shelf on the same two lenders as the line, and a new kind of write that is relayed and fenced like any other |

The second looks the smaller, and works for partial writes.
