# Keeping copies in two racks

[Racks](store-racks.md) began as a preference, which each planner was to honour. In tests from outside, [two planners that did not](bugs/moves-join-copies-in-one-rack.md) and [a heap with no planner](bugs/silent-heaps-stay-in-one-rack.md) had each lost a job's data.

## Which moves may join two copies

A check at every step of the simulator showed that this was no corner: in racks of random shapes that were filled by the sizing rule, nearly half of the seeds moved a copy into its partner's rack.

| Option | Against it |
|---|---|
| Teach each planner the preference | That was the design. The next planner forgets it again |
| Join only if no other rack has room | The rack that the copy is leaving *has* room for it. And `status` could say `"rack"` a moment before another job's request made that false |
| Join as the last resort of an allocation | The same, for any job that keeps asking for too much |
| **Never, unless the copy's lender drains or is lost** | It might cost capacity |

The cost in capacity did not show. Free memory can be moved about within a rack without joining anything, and a new slab may still lie within one rack. The story `sized in racks` draws two to four racks of two to seven lenders, equal or not and on shared hosts or not.
It fills them by the rule, drains and loses lenders, and demands the room for repair back.

The gate is `Replicas::start`, through which every change goes. It looks at what is *dropped*, not at where the new copy goes, since only a drop can leave one rack. So a planner's mistake costs a needless pull.
The planners also leave such moves out, or they would plan the same one for ever.

A first form counted a slab's own standby as room in another rack. That stopped 2 drains of 800 for good: the standby refused, each planned step forgot the refusal, and the gate then held the step back. Only unpromised room counts now.

Since nothing undoes a parting any more, it no longer waits for a lender with a sixteenth free. That wait had left slabs within one rack beside room for them.
It still yields to copies that are being moved to make room, but no longer to a mere appeal, which a job without room repeats for as long as it waits.

## Promises in the way

All that was not enough. On real processes, two racks of four were 80% full, and each was paused in turn. Repairs filled the one that answered, and 40 MiB stayed within it after the other had returned.
That rack had 198 MiB free, all of it promised. A suspended job's copies all parted in the same trial, and nothing was lost in any of four, although clones filled the answering half to 99%.

So a slab within one rack is now a reason to make room, the last of all: the usual rounds run with such slabs counted as misplaced, one wish at a time, and promises move out of its way.
In the story `a silent rack`, 21 seeds of 30 never parted without that, and none of 600 with it.

These efforts have their own count of failures. At first they shared that of repairs, and by reading a rack that can never take its share would then have made a repair wait up to 32 s for its room.
After four failures they stop until a lender joins or returns, since each costs all jobs their extra copies. Room that comes free unpromised is still taken at once.

Caretakers move no promises, so a silent heap's copies part only into unpromised room.

## Reservations

Shares were even over the lenders, so three hosts beside nine held a quarter of two copies. Now the lenders outside the largest rack first get one whole copy, as far as they have room, and the rest is divided evenly above that.
The same reservations are admitted on the same free memory as before. The largest share grows, and with it the room for repair: 2.5 times the heap on racks of eight and two, against 2.2. We took that to be bounded by one lender's size over all jobs, and **a test from outside showed that it is two:**
the first job's largest share is in the small rack, and later jobs' are in the large one. In racks of eight and two, filled to the old rule, a second reservation waits that b145d9d3 granted. That is the price of keeping the copies apart, and the rule now says so.

Shares that are made again after a loss still go by hosts alone. The copies stay apart all the same, in memory that is not held.

## Who parts a silent heap's copies

| Option | Mends | Against it |
|---|---|---|
| The guardian opens a real store for an orphaned heap | Orphans, with their standbys and the making of room | Not suspended or cut-off jobs. A thread and sessions for each heap, and a new way to take over epochs |
| **Caretakers part copies** | All three | A little more of a second placer |

The caretakers already had all that it takes: a clone that is safe beside a waking job, and a rule for three copies that prefers two racks. The new part is one function, which orders that clone. It needs no agreement, as a wrong clone is only surplus.
The other option may still come for an orphan's other needs. It would not replace this one.
