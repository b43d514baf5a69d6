# Moves put both copies of a slab in one rack

**Status:** mended.

- **Found by:** two tests from outside, and then the simulator.
- **How it showed:** on racks of nine and three hosts, a job that only waited in the queue made a reserved one move 74 MiB into the large rack, for 10 s in every 30. `farside status` said `"rack"` a second before that rack's loss ended the job.
  And on two equal racks that were 80% full, a fifth to a half of a heap stayed within one for good, with no fault at all.
- **Cause:** four planners choose moves, and each had its own idea of racks. The one that moves copies into a reservation's holds had none, nor had the one that regains the room for repair. Making room only *preferred* two racks.
  A drain ranked a lender that had just failed a pull below one in the partner's rack. New slabs kept a pair that had been chosen while only one rack had room, and avoided a slow rack altogether.
  Copies were parted only towards a lender with a sixteenth free, lest the next effort to make room undo that.
- **Fix:** [one gate](../store-racks-stay-apart.md), which every change of a slab's copies passes: the last copy outside the others' rack is not dropped while its lender can keep it.
  A copy that drains joins its partner's rack only if no other has room. New slabs take a slow or crowded lender in another rack before a good one in the same. Copies are parted wherever one fits.
  A reservation holds one copy of its heap outside the largest rack.
- **Test:** `check_racks` runs at every step of the simulator's capacity stories. Without the fix it failed at once in `an_appeal_moves_no_copy_into_a_hold_in_its_partners_rack`, and in nearly half of the seeds of `racks_of_any_shape_grant_what_the_rule_allows`.
  On real processes: `a_reservation_keeps_its_copies_in_unequal_racks_while_another_job_waits`.
- **Cost:** none without `--rack`, where two copies never share a rack. With it, a job keeps writing to a slow rack if no other has room, and a reservation on unequal racks holds more room for repair.
