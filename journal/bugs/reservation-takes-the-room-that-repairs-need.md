# A reservation took the room that a repair needed

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** a reservation was granted during a repair, or beside a stopped job. An older job's data then had no room for repair, and the next crash ended it.
- **Cause:** only each lender's books were asked, and those show no room for copies that have yet to be made, nor for missing standbys.
- **Fix:** while any data lacks a copy or a standby, or a lender drains, all heaps and the reservation together must fit what the cluster can repair.
- **Test:** `a_reservation_does_not_take_the_room…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** at such times a reservation needs a little more room beside other reservations.
- **Attempts to break it:** a tester's notes: The same comparison, and reservations during rolling restarts, held. One new bug: beside a drained lender that had shrunk, a
  job neither started nor stood aside, and the queue stalled in an empty cluster.
