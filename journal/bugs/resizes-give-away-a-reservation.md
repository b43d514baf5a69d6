# A resize can give away a reservation

**Status:** open.

- **Found by:** a test from outside of the fixes to leases and reservations.
- **How it showed:** a suspended job that had reserved 240 MiB got 160 after an accepted resize. Resizes that began together were all accepted, and a running job was then refused within its reservation.
- **Cause:** nobody restores a suspended job's share after a resize, and [each resize's check](drain-ignores-an-unused-reservation.md) counts on the other lenders.
- **Fix:** none has been tried.
- **Test:** `resize-gives-away-a-suspended-jobs-reservation` and `resizes-together-ignore-a-reservation` in `tests/bugs`.
- **Cost:** none.
