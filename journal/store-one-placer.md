# One placer, and a few fixed partners

**The problem.** An allocation's first try had a placer of its own, with special cases for few lenders, large slabs and crowded partners.
It avoided every lender with under half the room of the emptiest, so [a restarted lender drew all new memory](study-failures.md). Any two lenders might share a slab, so
two that failed together often ended some job. And a wide object lay on 24 overlapping pairs, which tripled the sends of a batch of writes.

**Chosen.** [The layout](../crates/store/src/protocol/coordinator/layout/stripes.rs) now places every slab, with its standbys. The first try gives it hints, and a later one the lenders' books.

- An object lies on at most 8 pairs that have no lender in common. A pair is replaced when it has 2 GiB of the object, or as much as either lender has room left.
- Lenders are compared with their median. Any of the emptier half may begin a stripe.
- Each lender has [eight partners](../crates/wire/src/partners.rs): its neighbours in a ring. Repairs, drains and caretakers prefer them too. Other pairs are used only when room is short.

`cache/space/stripe.rs` stays. It cuts an object into slabs, and names no lender.

## An empty lender

In the simulator (`capacity/spread.rs`): its share of new copies, as a multiple of an even one. Six cases each, of two fills and three shapes of object.

| Lenders | Before | Now |
|---|---|---|
| 16 | 8.5, which is one copy of everything | 1.1-1.8 |
| 120 | 11-18 | 0.5-2.3 |

Once most lenders have under a sixteenth left, packing decides, and the empty one again gets most. Nothing moves old data to it.

## Few partners against a wide spread

Forty jobs on 120 lenders, in the simulator. *Pairs* is the part of all pairs that share a slab: the chance that two lenders which fail together end a job.
*Slowest source* is the part of a lost lender's data that its busiest partner must send, which sets the time of a repair. These are counts; no repair was timed.

| | Pairs, 50% full | 80% | 94% | Slowest source | So 20 GB at 25 Gbit/s take |
|---|---|---|---|---|---|
| Before | 10.2% | 15.1% | 17.1% | 0.15-0.18 | 1.0-1.2 s |
| This placer, any pair (the commit "Try every lender as a partner of every other") | 5.7% | 9.1% | 11.5% | 0.15-0.25 | 1.0-1.6 s |
| Eight partners, paired anew for each band of slabs | 5.8% | 6.5% | 6.6% | 0.24-0.26 | 1.6 s |
| **Eight partners, lasting pairs** | 3.0% | 4.1% | 5.0% | 0.42-0.50 | 2.7-3.2 s |

So failures that come together end a job a third as often, and a repair takes three times as long. For failures that are independent the two cancel.
Lasting pairs were chosen for the sends that they save all the time. These lenders have 512 MiB, so the bound of 2 GiB on a pair never acted; on real ones it spreads a large object's repair.

A ring was chosen over a random graph, on paper: 16 lenders of an arc can be paired in many ways, and 16 of a random graph in one. Closed groups would each need a lender's worth of slack.

## Racks

Standbys still cover one lender. To make them cover a host would cut three unequal hosts to the size of the smallest, and refuse jobs that run today. A repair takes any free memory, so
a rack's loss needs only the capacity. The sizing rule now asks for that, the simulator repairs a rack at exactly that size, and `status` and `doctor` warn beyond it. Nothing refuses a job for it.

## Shared hosts that are nearly full

After a lost lender is replaced, the newcomer could promise all its memory before any copy had moved there. Now two failed efforts in a row are each followed by a round that evens out the copies regardless.
Of 1,500 layouts without the sizing rule's further lender:

| Tried | Failed |
|---|---|
| Nothing | 30 |
| Gentler weights; or steps with smaller gains | 19-21; 27 |
| Raising the weights' steepness from pass to pass; counting promises twice in a lender's emptiness | 21; 20, and other tests broke |
| Ignoring promises, but placing by them | 25 |
| **Evening out, twice** | 18 |

Those counts are from before pairs were made to last. The failures that were looked at are equal lenders on hosts of two, two and one. There the lone lender must stay under 38% full, and no single move leads there.
Which seeds fail changes with every change of placement. That five lenders beside a reservation refused their last 2 of 139 units had [a cause of its own](bugs/no-room-is-made-beside-a-used-reservation.md).

A plain drain at that fill cannot always end. With three hosts of two, the draining lender's neighbour shares a quarter of its memory with some other lender, and all that could stand by have less free.
Ending it regardless took standbys away, which `whatever_is_granted_leaves_room_for_its_repair` rightly caught. It waits, safely, until the lender stops.

The new placement also uncovered two faults. A stopping lender with a host of its own could keep its copies for good. And where a cluster is too small to owe standbys, other jobs would not move
their copies into slack for a repair that lacked room. Both are mended, and the two tests in `capacity/hosts.rs` that showed them pass.

## Attempts to break it

**In the simulator,** on seeds that the short tests do not play:

| Stories | Failed at 286d7bff | Failed now |
|---|---|---|
| The eight with data | Not compared | 0 of 30,254, once [one story was mended](changed-tests.md) |
| Seven of capacity | 0 of 15,591 | 0 of 21,389 |
| Shared hosts without the further lender | 21 of 1,000 | 13 of 958 |
| A drain beside a used reservation | 7 of 484 | 8 of 600; 31 before [a fix](bugs/no-room-is-made-beside-a-used-reservation.md) |

**Evening out took standbys away, other jobs' too.** Its copies may take room that is promised against any other loss, and a lender that has promised too much counts for none of its promises.
In 18 replacements among those 958 layouts, the heap without a sure standby grew again by 33-81% of all heaps. At 286d7bff it never grew by an eighth.
Eleven of them were safe within 8.1 simulated seconds of the replacement. Seven never were, and two of those ended worse than they had once been. That is [mended](bugs/evening-out-takes-other-jobs-standbys.md).

**On real lenders,** with every word checked, jobs outlived a rack of 4 of 16 lenders, and the loss of 21 of 24 in turn. One started beside 21 dead ones that were still listed.
Two jobs filled five layouts until they were refused, with two mixes of sizes. Eight of the ten totals were those of 286d7bff; on hosts of two, two and one, one was 240 MiB for 244 and the other 240 for 236.
Not tried: evening out on real lenders, and partners that are all full while strangers are empty, beyond three large lenders among 17 small.
