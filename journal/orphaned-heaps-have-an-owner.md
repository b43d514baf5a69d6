# An orphaned heap has an owner

## The problem

When a forked child's parent had gone, its heap had no coordinator. The guardian read it and trimmed it, and the lenders' caretakers repaired it. Those act without agreement, so they do only what is plainly safe.
Four bugs had that one cause: [a sync that failed](bugs/orphans-sync-fails-beside-one-unreachable-lender.md), [room for repair that did not return](bugs/room-for-repair-does-not-return-beside-an-orphan.md),
[a crawl](bugs/orphaned-worker-stalls-beside-a-paused-lender.md), and a sync that never asked stopping lenders to take turns.

## The design

Once the parent has gone, the guardian [starts a thread with a real store](../crates/supervisor/src/guardian/owner.rs) for that heap. The store [adopts](../crates/store/src/protocol/coordinator/adoption.rs) the slabs that snapshots need.

- **Its sessions are of a later generation.** That fences off whatever the parent had in flight. It also makes each lender list all that it has of the heap as *news*, whenever it first hears of the new owner.
- **The rest is the code of a job that wakes.** That already takes in copies that it did not know, frees slabs that it does not have, and ends promises that it did not ask for.
- **The floor is the guardian's,** which may be far older than the parent's last. That is safe: the bytes that children read have not changed since the guardian was told of them.
- **The guardian still reads by itself,** and asks the store only where the copies are. One way to read serves living, stopped and dead parents.

| Option | Verdict |
|---|---|
| Teach the caretakers to move copies for standbys, and to repair for a job that is cut off | A second placer, without agreement. It would have mended suspended jobs too |
| The guardian takes stock of all lenders, and hands the store the result | A lender that is away just then would keep its copies and promises for good. News needs no second path for it |
| A command that asks for all as news | It has to be repeated until it is confirmed, and the fence comes separately. The session's number does both at once |
| Act on each lender's news as it comes, as a waking job does | With whereabouts that are hours old, the first answer would start a repair of every slab that has moved. So it waits for all lenders, or for a silent one's 400 ms |
| Choose all standbys anew | In a full cluster the old ones may be the only layout that fits. The same lenders are asked again, in the command after their release |
| Read through the store's channels | Faster beside a slow lender. But it would be a second way to read, with other rules for timeouts |

## What we had not thought of

- A pull that the dead parent had ordered would end without news, and nobody would own its copy. Lenders now drop half-made copies at the hand-over.
- A refused allocation waits for the orphaned heaps' trims. So the store needed a way to wait until its releases have been heard.
- The reproducer for the room for repair could no longer check. It relied on a greedy job's taking over 2 s, most of which that had spent waiting for the silent heap to help make room.

## Results

A worker updates 400 MiB that it has inherited. One run each, on a crowded machine:

| | Before | After |
|---|---|---|
| The parent has exited | 2 s | 3 s |
| The same, and one lender of four is paused | 132 s | 4 s |

The simulator's story `orphaned` kills the owner at any moment, has caretakers act meanwhile, and adopts once or twice under all the usual faults.

## What it costs

A job whose parents outlive their children pays nothing. Each orphaned heap takes two threads of the guardian, and a session with each lender, for as long as it lasts.
The trims that it replaces took a thread and two connections for each lender, each time. Each slab gets one fence, and a promise is released and made again, so another job could take its room in between.

## What is left

- The owner's messages about lost lenders and repairs go nowhere.
- While its parent lives, a child's sync only counts copies. It asks no stopping lender for its turn, unless the parent needs that too.
