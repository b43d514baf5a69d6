# In rare seeds, the drain of a full cluster stood still

**Status:** mended.

- **Found by:** four of [the simulator's seeds](rare-seeds-of-the-simulator-fail.md), in the story `sized`, traced at 902e5cdf. Two more causes showed while those were mended.
  The tests are in `capacity/regaining.rs`.

| Cause | Seeds | Its story fails without the fix |
|---|---|---|
| A slab with three copies was in no plan | 42956, 60096, 77552 | 10 of 100 |
| Refused pulls were tried again without a pause | 87943 | 20 of 20, with the next cause; 2 of 20 alone |
| A round outlasted the memory of its appeal | 87943 | 20 of 20 |
| A stale appeal cost a promise during a drain | 2635 of the tight story, once the others were mended | 10 of 10 |

## Three copies

A copy was moving within its host when the lender of the other copy began to drain. The move was given up, but its third copy stayed, as copies were dropped only once two were on lenders that stay.
Room is made only for slabs with two. The books suggested that promises would not move onto the draining lender, which was a wrong guess: the plans were empty.
Now such a slab drops to its best two copies when it finds no room, with the usual wait for their standbys.

## Refused pulls

A drain asks a slab's standby, which refuses if that memory is promised against other losses too. Each review forgot all refusals. With dozens of slabs, asking again took longer than the second until the next review.
So the job always seemed to be moving, each round took its full 10 s, and the slabs that waited for their turn were in no plan.

| Tried | |
|---|---|
| A pull that is asked for again does not count as a move | It passed the scripted story. But seed 104 of `sized` then failed: the fences after each refusal still counted, and the plans were still empty |
| **Refusals are remembered while the slab waits for its turn, or room is being made** | Chosen. A repair, or a lender that is left as if it had crashed, forgets them as before, and so does the loss of a copy |

## A long round

Where no layout could fit, a job asks the others to drop their spare copies, and gives up on the draining lender if it has asked within 5 s. After a round of 10 s it had not, so it asked again, for ever.
Now an effort asks once. A living job that never answers still makes each round take 13 s: the story's first draft allowed a minute, and one seed of 20 needed 66 s. It allows for ten such rounds now.

## A stale appeal

A job gives back promises to make way only if nothing drains or awaits repair. Its helpers did not check that, and an appeal can reach them a second later. Now they do.
