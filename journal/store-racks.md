# Racks

## The problem

Copies never shared a *host*, and an operator who wanted to outlive a rack had to pass it off as one with `--host`. A study of failures at 902e5cdf ran forty jobs on 120 lenders, and killed ten that stood for a rack.
With the rack named by `--host`, all jobs were right, stalled for 0.6 s, and had two copies again after 3.3 s. Without, two ended with status 69.
A lender has eight partners, so ten lenders hold two that are partners about 95% of the time; a job of 600 GB uses most pairs.
And `farside doctor` passed two hosts of two lenders each, where a host's loss stops all writes.

## Options

| Option | Against it |
|---|---|
| Keep `--host` for racks, and have `doctor` ask for it | The rule is hard. With two racks, one's loss stops all writes although the other has dozens of machines. A small rack beside a large one bounds the whole cluster's capacity. |
| Readers of the roster use the rack as the host once there are three racks | It reuses everything. But the third rack's first lender would turn most slabs into single copies at once, and in a full cluster their writes would wait for ever. |
| Promise room against a rack's loss, as against a lender's | A rack's worth of memory that nobody may use, and a second dimension in every lender's books. |
| **The host stays the hard rule, and the rack is the first preference** | A slab can lie within one rack, so that has to be shown, and mended. |

Only the last was built.

## The design

A host without a rack is a rack of its own. So there is one code path, and in a cluster without racks every choice falls as before.

- Partners are never in one rack, so the usual stripe needs nothing more. Where room is short, a pair in two racks comes before a pair of partners.
- A standby avoids the rack of the copy that it would join, and then that of the copy which it would replace.
- A repair or a drain prefers another rack, whether the job or a caretaker orders it. It takes no room that is promised to others for that.
- A move that is only for speed never puts both copies in one rack.
- A slab within one rack moves, as off a slow lender, when another rack has a lender that is not crowded and no job is making room. Without those two conditions, moves for room and moves for safety could undo each other.

`farside status` and `farside doctor` name the largest single failure that the jobs survive, by which they mean that nothing is lost *and* writes go on. That takes two hosts after the loss, the memory for two copies on those, and no slab within one rack.

## How it is held

| Check | What it showed |
|---|---|
| The simulator, `capacity/racks.rs` | 40 jobs on twelve racks of ten lose two racks in turn, at 50% and 75% full. No slab lies within a rack in five shapes of cluster that are sized by the rule, nor in one that is nearly full. A rack of one beside one of seven costs no capacity, and the copies come to rest. |
| The simulator's usual faults, in racks | 300 seeds lose nothing, and end with their copies apart. |
| `tests/e2e/tests/cluster/racks.rs` | Two racks of three die in turn under a job that runs, or is suspended. |
| The checker's `racks-lost` | Each rack is killed, paused and cut off whole, under load: 458 million cells read, no violation. |

## What is left

- The preference was not enough: see [keeping copies in two racks](store-racks-stay-apart.md), which also has suspended jobs and reservations.
- A cluster can be filled beyond what a rack's loss would leave room for; `status` and `doctor` then say so.
