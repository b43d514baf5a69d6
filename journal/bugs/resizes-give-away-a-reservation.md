# A resize gave away a reservation

**Status:** mended.

- **Found by:** a test from outside of the fixes to leases and reservations.
- **How it showed:** a suspended job that had reserved 240 MiB got 160 after an accepted resize. Resizes that began together were all accepted, and a running job was then refused within its reservation.
- **Cause:** nobody restores a suspended job's share after a resize, and [each resize's check](drain-ignores-an-unused-reservation.md) counts on the other lenders.
  Reading found two more. A job does without room for repair after a loss, but not after a lender has shrunk, and yet its other shares grew only after a *second* loss.
  And each job counted a shrunk lender's whole capacity as its own share.
- **Fix:** `farside resize` works out each reservation on the lenders as they have been *ordered* to be, has the others hold what this one will not, and only then gives its order.
  If a job would be left short, it changes nothing and refuses. An order for a resize or a drain is written only if no other has been since its check began.
  A lender whose size has changed, also because its machine ran short, restores silent jobs' holds, and a running job's agent restores its own.
- **Test:** `what_a_resized_lender_held…`, `resizes_that_begin_together…` and `resizes_leave_two_reservations_whole` in `shared_reservations.rs`.
- **Cost:** after a resize other jobs get less, as the holds elsewhere grow at once. A lender reads the list of jobs once for each change of its own size, and each job with a reservation asks the lenders when one has shrunk.
