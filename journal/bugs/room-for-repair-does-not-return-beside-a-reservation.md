# Beside a used-up reservation, the room for repair does not return

**Status:** open. No fix has been built.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** five lenders can repair 240 MiB. One job takes 160, and another, with `--reserve 40MiB`, then 80. A lender is killed and replaced, and a minute later part of the heaps has no room for its repair.
- **Cause, by reading:** an allocation that fits its job's hold skips [the margin](room-for-repair-does-not-return.md) that lets slabs move, and a hold is about twice its reservation.
- **Considered:** applying the margin to held allocations would refuse a small reservation in a large cluster, whose fortieth is more than the hold's slack.
  So other jobs must leave the margin beside all holds, *and* a job must keep it beyond what it has reserved. The store does not know that figure yet.
- **Test:** the simulator's `the_room_for_repair_returns_although_a_job_has_used_up_its_hold…`, which is expected to fail.
