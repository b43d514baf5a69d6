# A refusal beside a suspended job takes minutes

**Status:** open. It is a regression against 902e5cdf.

- **Found by:** the times of a whole run of the tests. `an_abandoned_job_makes_way_for_an_allocation_only_once_that_has_a_place` passed in 531 s. With the tools of 902e5cdf it takes 51 and 52 s.
- **How it shows:** the allocation that needs a stopped neighbour to move its copies is rightly refused, but late. Six further runs all outlasted 100 s, and a trace of one showed it waiting in that allocation.
- **Cause:** not found. The extra 480 s are four times the unreachable timeout, so each try probably lasts until it is overdue. The suspects are the changes to `strive` and to the recount
  in [the room for repair](full-clusters-lose-their-room-for-repair.md) and [the drains](full-clusters-drain-stands-still.md). Neither was taken out to see.
- **Why it matters twice:** that test gives up after 600 s.
