# Restarts in the first ten seconds of a suspension voided a reservation

**Status:** mended.

- **Found by:** a test from outside, aimed at an earlier fix.
- **How it showed:** nothing was held afterwards, and the woken job was refused what it had reserved.
- **Cause:** a lender [restored holds](rolling-restart-voids-reservations.md) only for jobs whose leases had lapsed.
- **Fix:** it also calls the agents of the other reserved jobs, and acts for those that are stopped. Acting for all would have each joining lender query every other.
- **Test:** `a_suspended_job_that_still_has_its_lease_keeps_its_reservation_through_restarts` in `shared_reservations.rs`.
- **Cost:** that takes 3 s, in which an allocation without a reservation can take the room, and by which a lender's exit is delayed.
