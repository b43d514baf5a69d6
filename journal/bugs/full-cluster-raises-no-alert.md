# A full cluster raised no alert, and `farside doctor` called its memory free

**Status:** mended, unless one host has most of the memory: the alert knows nothing of hosts.

- **Found by:** a tester of the operator's tools.
- **How it showed:** beside a reservation, a drained lender, or one that is larger than the others.
- **Cause:** both left out what is reserved, and counted capacity that no job can have.
- **Fix:** the doctor leaves out both. The alert counts reservations, and compares with what the lenders have now, less the largest.
- **Test:** `the_doctor_takes_neither_reserved…` in `tests/e2e/tests/operating.rs`; seen to fail without the fix. The alert's expression has no test but that its metrics exist. `tests/bugs/full-cluster-of-uneven-hosts-raises-no-alert` is expected to fail.
- **Cost:** beside large reservations the alert comes early.
- **Attempts to break it:** a tester tried several layouts of hosts, and found what is left.
