# A refusal beside a suspended job takes minutes

**Status:** mended. It was a regression against 902e5cdf.

- **Found by:** the times of a whole run of the tests. `an_abandoned_job_makes_way_for_an_allocation_only_once_that_has_a_place` passed in 531 s. With the tools of 902e5cdf it takes 51 and 52 s.
- **How it shows:** the allocation that needs a stopped neighbour to move its copies is rightly refused, but late. Six further runs all outlasted 100 s, and a trace of one showed it waiting in that allocation.
- **Cause:** each survey calls `strive` twice for such a request: once to appeal for spare copies, and once for the room that there would be without the abandoned job.
  Since [the drains' fix](full-clusters-drain-stands-still.md), the first call dropped the effort when it had nothing to ask. So the second always began at round one, and never reached its eight fruitless rounds.
  Each of the allocator's four tries lasted until it was overdue, after 120 s.
- **Wrong guess:** the recount in [the room for repair](full-clusters-lose-their-room-for-repair.md) was suspected too, and has no part in it.
- **Fix:** a reservation keeps its effort across appeals.
- **Test:** `rounds_that_wait_in_vain_for_a_suspended_job…` in the simulator, which was never answered before the fix. It takes 29 slabs there: 28 still fit.
  The end-to-end test now ends within 62 s on crowded cores.
- **Why no test caught it:** the only one with a suspended neighbour judged the answer, and not how many rounds it took.
