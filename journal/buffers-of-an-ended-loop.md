# Who frees the buffers of a loop that has ended

## The problem

Once [sweeps began on page faults](page-faults-first.md), `pagerank` with 16 threads took 22.3 s where it had taken 19.8, and `trade-marks` lost a third.
The statistics put `pagerank`'s loss in one nest, the one that fills the adjacency lists. It took 2.4 to 3.0 s on page faults, and 1.6 on its plan.

The plan should have made no difference: its tiles are for moving ranges, which are left to page faults anyway. But the paged nest read 0.6 to 1.8 GB more, so it had less memory.
The nest before it is a radix partition, with large buffers. A thread freed those when it entered its next *frame*, and a nest on page faults has none.
So they stayed until the janitor had twice seen the whole budget evicted, at most once a second. That was most of the phase.

## The options

`pagerank` at 8 GiB, with 8 threads and 8 lenders on cores of their own, on a crowded machine. Each figure is one run.

| | Seconds in that nest | GB read by the job |
|---|---|---|
| 72056f73 | 1.59 | 43.3 |
| As it was | 3.02, 2.51, 2.40, 2.61 | 43.1 to 44.8 |
| Sweeps begin on their plans again | 1.61, 1.72, 2.11, 1.55 | 42.9 to 43.0 |
| A fault may count for 2 ms towards the plan, not 0.4 | 2.50 | 43.7 |
| And the first faults count too | 2.95 | 43.8 |
| The janitor asks eight times as often | 1.85, 2.27 | 43.0, 43.1 |
| And a thread frees its buffers as it begins such a nest | 3.02, 3.25, while every phase was a quarter slower | 43.1 |
| **And a sweep's faults count in full, from the first** | **1.72** on its plan, **1.99** without | 43.0 |

The last is the design. The count of bytes shows the cause more clearly than the seconds do. The janitor's part also serves phases that have no rewritten loop, such as a library's.

Beginning every sweep on its plan would have been less code. But side by side, `ledger_reconcile`'s first sweep then took 6.5 s in place of 4.8, and 8.4 in place of 6.7. `audience-reach` took 61 s in place of 53.
`basket-affinity` and `stock-ledger` did not care.

## `trade-marks` has another cause

Its as-of join appends to many small vectors in an arena. It takes 1.0 to 1.4 s with the tile of 72056f73, which mapped a line at every jump, and 1.6 to 2.1 s now.

| Tried | Seconds |
|---|---|
| Map the line at a jump that ends a sweep, or at the first jump | 2.05 beside 1.06; 1.99 beside 1.42 |
| Today's tile on moving ranges too | 1.88 beside 1.96 |
| The old tile, but not on moving ranges | 1.84 beside 1.97 |
| The old tile on moving ranges too | 1.16, 1.33 |

That is a twentieth of the job. It would bring back three tunables, and a tile that fetches a whole line for each jump, so it is left.
Without moving ranges, the two tiles took the same time, within a twentieth, on `click-sessions`, `order-revenue`, `cdr_rating`, `ledger_reconcile` and `stock-ledger`.

## Wrong guesses

| Guess | What was true |
|---|---|
| Tiles fetch better than the pager does | The quick runs read just as much by faults: 4.4 GB |
| The new tile gives up where threads share a sweep | It is never used in that nest |
| One rule cost both programs | They had a cause each |
