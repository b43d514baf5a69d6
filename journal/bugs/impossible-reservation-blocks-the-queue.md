# A reservation that no longer fitted the cluster held up the queue for ever

**Status:** mended.

- **How it showed:** a lender was retired while it waited. The cluster stayed idle.
- **Found by:** a tester of the operator's tools.
- **Cause:** the size was checked only at the submission, and lenders that were dead, drained or resized counted in full.
- **Fix:** each try checks it. A job that has not fitted the lenders in service for 20 s lets later ones pass, and keeps its place. One that has
  not fitted all listed lenders for its `--unreachable-timeout` is refused.
- **Test:** `tests/e2e/tests/supervision/scheduling.rs`, `a_reservation_for_which_lenders_are_missing_lets_others_pass_and_is_refused_once_they_have_left`;
  seen to fail without the fix.
- **Cost:** stopping a lender for more than two minutes ends the waiting jobs that cannot do without it.
- **Attempts to break it:** a tester's notes: with a lender paused, a small job passed after 32 s; when the lender returned, the large one had its place back, ahead of a
  newcomer. Held.
