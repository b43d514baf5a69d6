# A full cluster raised no alert, and `farside doctor` called its memory free

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** beside a reservation, a drained lender, or one that is larger than the others.
- **Cause:** both left out what is reserved, and counted capacity that no job can have.
- **Fix:** the doctor leaves out both. The alert counts reservations, and compares with what the lenders have now, less the largest.
  A second fix gave it the allocator's other two bounds, the largest host and the two largest lenders. For that, lenders export `farside_lender_host`.
- **Test:** `the_doctor_takes_neither_reserved…` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix. `tests/alerts/check` fills five shapes of cluster and has `promtool` evaluate the rule; two failed before the second fix.
- **Cost:** beside large reservations the alert comes early.
- **Attempts to break it:** a tester tried several layouts of hosts, and found what the second fix mends.
  A tester's notes: With a real Prometheus on 2, 3 and 4 lenders and on one to three hosts, the rule's condition was met when full, and not when empty or lightly used. It
  held.
