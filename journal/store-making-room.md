# Making room: one mechanism for allocations, drains, standbys and repairs

**The problem.** Eleven [bugs](bugs) had one root. A slab's pair was chosen first and its standby afterwards, only an allocation moved
copies, and only those of the job that asked. So free memory ended up where no slab could use it, and stayed there.

**Chosen.** A job that finds no room asks all lenders for their books, and plans with them ([`layout.rs`](../crates/store/src/protocol/coordinator/layout/mod.rs)).
It moves its own copies and promises in rounds, and appeals through the lenders to the other jobs, which do the same with theirs
([`rearranging.rs`](../crates/store/src/protocol/coordinator/rearranging.rs)). A step is an ordinary change of one slab: a third copy first, then a new standby, then the drop. Lenders
still check each command against their own books, so a wrong plan costs only time. The first try of an allocation is as before, in one round trip.

| Tried | In the simulator's 1,500 layouts that are sized by the rule |
|---|---|
| Other jobs only even out the room, with slabs of up to a sixteenth of a lender | 10 of the first 200 failed: even room is too thin for a large slab |
| They are told how much room is wanted of each lender | 33 failed |
| And slabs take at most a thirty-second of a lender | 12 failed, four by drains that a bug then stalled |

Nearly all that still failed were two hosts of three or four lenders, filled to the rule. [A standby for each copy](bugs/two-hosts-need-more-memory.md) mended those,
and [a margin](bugs/room-for-repair-does-not-return.md) the clusters that are filled until they refuse.

**What it costs.** A refusal may take a few seconds: other jobs hear of an appeal with their next heartbeat, and a stopped one is waited for 3 s. For 10 s after an appeal no job makes extra copies of hot
slabs. On lenders of under 4 GiB slabs are smaller than before, and arenas grow in smaller steps, so a gather makes more requests. Every job keeps a session with every lender. None of this was timed.

## Other jobs' standbys

After a loss, a job may take what other jobs have set aside against a *second* loss. An assertion that they keep it was once dropped. It cannot hold together with "one loss never ends a job":

Take four lenders of 60 units. They grant 90, say 6 to job B and 84 to job A. Let one be lost before A has allocated. Most programs end at a refusal, so A must still get its 84, which take 168 of the 180 units that are left.
B's copies take the other 12. A standby for any of B's slabs needs at least one more. So either A is refused because of one loss, or B has no standbys.

What B's repair of the *first* loss needs is never taken, nor is what is held for its reservation. A second engineer checked this argument. It holds if a refusal counts as the job's end.
It shows only that those standbys must go in a cluster that is full to the brim and has lost a lender. Its price is that a second loss may then end job B, which asked for nothing.
