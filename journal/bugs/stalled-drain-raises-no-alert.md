# A drain that stood still raised no alert

**Status:** mended.

- **How it showed:** the lender logged nothing, `/health` passed, and `farside_lender_excess_bytes` was 0.
- **Found by:** a tester of the operator's tools.
- **Cause:** the excess counted only what lay beyond the capacity, and a drained lender keeps that for repairs.
- **Fix:** during a drain, and after SIGTERM, all that a lender still needs is its excess.
- **Test:** `tests/e2e/tests/cluster/giving_back.rs`, `a_drain_that_stands_still_raises_the_alert`; seen to fail without the fix.
- **Cost:** the example alert also fires for a drain that takes more than two minutes, as it does for a resize.
- **Attempts to break it:** a tester's notes: looked for false alerts after finished drains, with a promise or a reservation left, and on SIGTERM; none. The first
  reproducer passes.
