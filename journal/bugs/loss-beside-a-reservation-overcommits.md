# After a loss, a job was granted the room for another job's reservation

**Status:** mended.

- **How it showed:** a job that had been refused at 64 MiB got 200 after a small lender's crash. When the reservation's owner took its share, the room for repair never returned.
- **Cause:** the bound on all heaps after a loss counted only used memory. The rule: a job gets what it could have had without the loss, and no more.
- **Fix:** the lenders' books say what they hold for other jobs, and the bound is what the whole cluster could repair beside that.
- **Test:** `a_loss_gives_no_job_the_room_that_another_has_reserved`, in the store's simulator; seen to fail without the fix.
- **Cost:** one more figure in version 13 of the protocol.
- **Found by:** an attempt to break the fixes of placement.
- **Attempts to break it:** a tester's notes: Compared what a greedy job gets beside a used reservation, with and without a crash, stop or drain, on 35 random clusters;
  144 more had up to three jobs allocate under faults. Reservations were always honoured, but a drain counts the used part of one twice, so the other job gets up to half
  less than before (find: drain-beside-a-reservation-refuses-allocations).
