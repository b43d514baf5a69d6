# When a loop departs from its slice

Counts of misses in programs by strangers showed gathers that missed although their slices could compute every address. Each miss is a round trip.
All figures are for 2 GiB, 8% local, 4 threads and 4 lenders; one run each, on reserved cores of a busy machine.

## Records in another order

`claims_adjudication` sorts each member's list of claims, and then scans it. A slice stores nothing, so it wants the records in the old order.
The trace was searched only near its cursor, and not at all behind it, so records that had arrived were fetched again.
[It now searches](../crates/sections/src/gather/trace.rs) all entries of the iteration. Misses fell from 1,020,000 to 310,000, and the phase from 22.4 to 17.0 s. We have not found the cause of the rest.

## Lists after an overflow

In `also_bought` a batch often ends within a product's list. An inner slice takes over from the outer one, but only once its loop had run 256 iterations, so shorter lists missed at every element.
[Four misses in a row](../crates/sections/src/frame/runaheads.rs) now call it at once. Misses fell from 39,000 to 4,100, and rounds from 72,000 to 38,000. The clock was too noisy to show it.

**A wrong turn:** by itself that raised the misses of `claims_adjudication` from 310,000 to 2,150,000. The inner slice took the gather, but not the sectors from which its addresses come, so it could predict nothing.
A takeover now includes the outer slice's sectors, and the misses were 370,000.

## Lines wider than an update

The plan gives an updating gather whole elements, up to 64 bytes. [The pass](../crates/pass/src/rewrite/gather/mod.rs) now narrows the line to the fields that are used.
16.8 million updates of one word in rows of 64 bytes, by one thread, moved 3,079 MiB and took 4.2 s; now 383 MiB and 2.0 to 2.3 s. A probe keeps its longer line, by which the runtime sees a run and fetches onwards.
