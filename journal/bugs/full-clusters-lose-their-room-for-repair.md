# In rare seeds, a full cluster lost its room for repair

**Status:** mended.

- **Found by:** seven of [the simulator's first 84,000 seeds](rare-seeds-of-the-simulator-fail.md). Each was traced at 902e5cdf, with the lenders' books printed at every change.
  They had four causes. The tests are in `capacity/regaining.rs`, and each was seen to fail without the fixes.
- **Why not just the seeds:** one in 30,000 fails a story, and any change plays other ones. So each cause got a story that aims at it.

| Cause | Seeds | Its story fails before | After |
|---|---|---|---|
| A dead lender's appeal | 44230, 48988 (`shared hosts`) | 4 of 60 | 0 |
| The margin was granted on stale hints | 46052, 54638, 82087 (`brim-full`) | 308 of 2,000 were granted it; 16 never regained their room | 0, and 0 |
| Nothing was tried within the margin | 41342 (`shrinking`) | 8 of 100 | 0 |
| A tiny lender's arrival passed for a loss | 37110 (`plain`) | 20 of 20 | 0 |

## A dead lender's appeal

A helper moves its own copies only while no lender asks it to make way for another job's. It read that from every lender's last answer, dead ones included.
So a lender that died in such an appeal kept the job from ever moving a copy for others again. Now only lenders that are up count.

Wrong guesses: a local minimum that needs two moves, and stale shares. By hand, one move of a helper's slab met every condition; the trace showed that no helper ever looked.

## The margin was granted on stale hints

The first try of an allocation judges all heaps by hints that are up to a second old, and asks for a survey only if a holder is nearly full. But on two unequal hosts the bound
is set by what one host can repair without its largest lender. The holders had half of their memory free, and only the standbys were full. So a second job got all 128 units, not 125.
After a replacement, slabs of 2 and 3 units then had to fill two lenders exactly.

| Tried | Granted the margin, of 2,000 |
|---|---|
| Nothing | 308 |
| A survey once the hinted heaps are within a sixteenth of the bound | 179: another job may have taken most of the cluster since the last heartbeat |
| A crowded standby counts as a crowded holder | Not built. That gives all back, and refuses spare slabs, wherever one old lender is full |
| **A crowded standby calls for a recount,** while the job keeps what it has | 0 |

Near the bound, every new slab has a copy or a promise on one of the lenders that set it, and those have just answered. It costs one more round trip, to all lenders, when a standby has under a sixteenth left.
This is no proof for many lenders, where one of them may have all the room that is left.

## Nothing was tried within the margin

A lender may shrink until the heaps are exactly what the cluster could repair. But promises were dealt out anew only for heaps that would be *granted*, a fortieth less.
In the seed, one promise had to move aside for another. Now that is tried whenever the sum allows. Where whole slabs cannot fit, it is tried in vain at most every 32 s, and other slabs can lose their standby for a moment.

Not chosen: a shrink that stops at the margin. `farside resize` would accept what then never ends.

## A tiny lender's arrival passed for a loss

Three lenders have no margin, so a tiny fourth lowers what is granted. If some lender had ever left, that passed for a shortfall, and a job gave up all its standbys to be granted more.
In the seed it lasted one step, until the newcomer counted. But if the tiny lender came together with a lost one's replacement, it lasted for ever; no seed had shown that.
Now a shortfall also needs the bound itself, without the margin, to have fallen. No lender that joins can lower that.

## The sweep

After the fixes, no story of capacity failed on seeds from 200,000: `plain` 3,000, `sized` 6,000, `shared hosts` 2,000, `brim-full` 10,000, `racing` 5,000, `restarts` 3,000, `shrinking` 5,000.
That is too few to tell from the old rate: 20,000 fresh seeds of `brim-full` passed before the fixes too.
