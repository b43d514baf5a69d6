# A snapshot gives up the lines that its children no longer need

## The problem

Two scenarios of [the outside check](attack-on-python-rust-and-the-faster-paths.md#the-outside-check-of-the-promises) ended with status 78: four processes, which rewrite a heap of 170 or 250 MiB, had filled their cluster.
We played their requests without faults, on lenders twice as large, and read the job's size after each. The smaller job rose to 1,234 MiB, where four whole heaps are 680.

A line that a worker had overwritten could be on the lenders three times: in the worker's own heap, in the copy that its last sync had made, and as the parent's old bytes. Nobody could read the last two.
The parent kept a snapshot whole or not at all, and a sync's copy stayed until the next sync.

## The design

- A worker tells the guardian of each adopted line once it has seen that whole on the lenders, and drops its sync's copy of it.
- The guardian knows what each descendant has adopted, discarded or unmapped. It tells the parent of the lines that none of a snapshot's descendants needs any more.
- To the parent that is a release of the snapshot, for those lines. So it frees their old bytes, or never copies them.
- A worker adopts its surplus before it syncs. Otherwise the sync copied it, and a full cluster had no room left to adopt it, which alone frees the old bytes. A sync that lacks room tries again for 10 s.

| Option | Verdict |
|---|---|
| Give a line up at its adoption | Less code. But what a sync had saved would be only in local memory until the line's eviction |
| Let the guardian rescue a synced child's snapshot too | The job would never end, and that would undo the sync likewise |
| Reserve the old bytes at each `fork` | Every `fork` before an `exec` would need room for the whole heap |
| Keep the parent's new bytes local when there is no room for the old | It breaks only the budget, and would end the status 78 for good. But buffered stores and sectors write straight to the lenders. Not built |

## Results

The largest size in 130 requests, counting one copy. One run each, on a crowded machine; the clusters of the scenarios hold 896 and 1,024 MiB beside their room for repair.

| Requests | Before | After |
|---|---|---|
| `family`, seed 91723 | 956 MiB | 778 |
| `faults-overlap-family`, seed 91723 | 1,234 | 874 |

That was before a sync adopted first. The parts were not measured apart. The test is `worker_needs_no_old_bytes…`, which ended with 78 before.

The scenarios themselves, with the checker unchanged. Their requests depend on the timing, and quiet cores get further:

| Build | Cores | `faults-overlap-family` | `family` |
|---|---|---|---|
| Without adopting first | Crowded | Held | Held, as the build before this change also seemed to |
| The same | Quiet | Held, 203 answers | No status 78, but **a sync failed with `ENOMEM`** |
| All of it | Quiet | Held, 282 answers | No status 78, but **two syncs failed so,** and the cluster was full |

## What is left

`family` has four processes with a heap of 250 MiB, and room for 874 in all. We replayed its last run on larger lenders. At the second of those syncs the job took 1,034 MiB, for about 790 of distinct data by our count.
So an exact design would fit with a tenth to spare, and the load could ask for 1,000. We know these parts of the excess:

- A line that goes to the shared cache counts as changed, since sectors are written without an event. So a scan under a random plan kept 56 MiB of old bytes that were not old. Without them the first of the two syncs would have fitted. That has [since been mended](bugs/workers-sync-is-refused-because-of-a-plan.md).
- An inherited block that a worker frees stays in its snapshot.
- A sync copies the mapped pages that a worker shares with its parent.

In a cluster that really lacks the room, [the parent's changes stay local](bugs/synced-snapshot-without-room-ends-the-job.md). A worker's lines that are dirty or not adopted still count more than once; the budget bounds those.
A shelf of old bytes goes back only with its last line, so the room that is freed serves that parent first.

## What it costs

A worker with 512 MiB in a budget of 128, on a crowded machine, alternately with the build of 0c93a12f. Seconds:

| | Before | After |
|---|---|---|
| 100 syncs, each after one store | 1.37, 1.54, 1.32 | 1.37, 1.42, 1.61 |
| Rewriting all of it, and a sync | 1.95, 2.31, 1.98 | 2.34, 2.00, 2.53 |

The second may be a tenth slower, which these runs cannot tell from noise.
