# A job that was submitted during a lender's restart ended with 78

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a `--reserve` that needed all four lenders was refused for good between one's SIGTERM and its return. A retry succeeded.
- **Cause:** a lender that stops in good order leaves the roster, and the roster was taken for all that the cluster will ever have.
- **Fix:** it leaves a note that lasts ten minutes. A reservation that [fits only with such lenders](../../crates/cluster/src/admission/mod.rs) ends with 75.
- **Test:** `a_reservation_that_needs_a_restarting_lender…` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** for ten minutes after a lender is retired, a scheduler may retry such a job in vain.
