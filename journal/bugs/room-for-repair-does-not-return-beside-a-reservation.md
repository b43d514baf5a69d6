# Beside a used-up reservation, the room for repair does not return

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** five lenders can repair 240 MiB. One job takes 160, and another, with `--reserve 40MiB`, then 80. A lender is killed and replaced, and a minute later part of the heaps has no room for its repair.
- **Cause, by reading:** an allocation that fits its job's hold skips [the margin](room-for-repair-does-not-return.md) that lets slabs move, and a hold is about twice its reservation.
- **Fix:** a hold covers an allocation only as far as it leaves its own room for repair, and the margin, or a tenth of itself if that is less. It is an eighth larger than its reservation, so that stays whole.
- **Tried first:** [the better search](room-for-repair-does-not-return.md#full-shared-hosts) alone passed 200 seeds of the simulator, but not the real case.
  Having *other* jobs leave a margin beside all holds took a few units from them, which four tests forbid.
- **Test:** the simulator's `the_room_for_repair_returns_although_a_job_has_used_up_its_hold…`, which was an expected failure, and `a_job_that_outgrows_its_reservation_leaves_the_margin`.
- **Cost:** beyond its reservation, a job gets up to a fortieth of the cluster less.

## The second cause

It still failed in about one real run of thirty. The simulator had missed that, as its replacement held nothing for the reservation; with the hold, 11 of 300 seeds failed.
After the repair the job has more than its hold on one lender and less on another, and no other job's promise may use what is unfilled.
So a job that is appealed to now [moves its slabs into its holds](../../crates/store/src/protocol/coordinator/holds.rs). Moving copies left 1 seed of 300, and moving promises too none of 5,000.
See `and_although_the_new_lender_takes_over_its_part_of_that_hold`. The cost is some copying by a job with a reservation, when another lacks room.
