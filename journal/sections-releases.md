# A release need not wait for appends that no buffer can see

**The problem.** With 16 threads `join` generated its columns in 2.7 s, against 0.85 all-local, while both the job and its lenders were half idle.
A window of writes four times as wide only brought that to 2.4 s.

The report's lines showed why. Of 22 thread-seconds of waiting, 0.5 were at the stores and the rest at the loops' *ends*. A work-stealing scheduler cuts a loop into
thousands of pieces. Each ends in a release, which waited until both lenders had its last block. So a thread's pipeline ran empty every millisecond or so.

**The design.** Faults, sectors, other threads' drains, frees, forks and syncs all wait for a line's drains already, since a racy program can make them meet one.
Only buffers read the lenders without asking. So an object has [a mark](../crates/cache/src/table/readers.rs) that says whether a buffer has ever read it.
Until then a release only *begins* its drains. The first reader sets the mark, and waits once for the job's writes in flight.

Nothing changes for durability: a block's memory is still reused only after both copies have answered.

| 16 GiB, 16 threads, 16 lenders, 8% local; seconds in three alternating runs | Releases wait | They do not |
|---|---|---|
| `join` generates | 4.51, 2.68, 2.55 | 2.61, **1.71, 1.69** |
| `join` builds | 3.56, 1.87, 1.70 | 2.95, 1.75, 1.62 |

The first runs were on a host that withheld its processors. All were cut short after the build, so their answers were not checked. Whole runs of the three jobs were right.

| Weighed | Why not |
|---|---|
| Count an object's readers, so that arrays which are read and then written again gain too | Claims outlive their loops, so the count would seldom reach zero; and a claim on mapped lines is renewed at every acquire, which would then cost two contended atomic operations |
| Publish a line as unsettled while such drains are in flight | It would serve every object. But it adds a state to the line's protocol. It is the next step, for iterative jobs |
| Send a piece's last block to both copies directly, as urgent | It shortens the wait by a hop, and the pipeline still runs empty |

**Checks.** `sections/tests/releases.rs` stops the lenders, lets a loop end, and starts each kind of reader and writer, and a sync, before they go on. It fails if the first reader does not wait,
and also if releases do not wait once there is a reader. It has no case for a fork, a sort, a free or a change of protection.
