# Two drains that started together were both accepted, with room for one

**Status:** mended.

- **How it showed:** neither ended, and the running job's next allocation was refused.
- **Found by:** a tester of the operator's tools.
- **Cause:** the check for room and the mark were two steps, so each drain counted on the other's lender.
- **Fix:** the mark is written only if no drain has been ordered since the check began. Otherwise the check is repeated.
- **Test:** `tests/e2e/tests/cluster/giving_back.rs`, `of_two_drains_that_start_together_only_one_gets_the_room`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a second engineer drained a lender that was still empty, while the first drain counted on it. That was accepted
  without a check, and is now refused (`an_empty_lender_is_not_drained_while_another_drain_counts_on_it`; seen to fail without the fix).
  A tester's notes: The first reproducer passes. Broken if the second drain is of a new lender that is still empty because the job is suspended
  (drain-of-an-empty-lender-strands-another-drain).
  A tester's notes: Drained two empty lenders in turn while another drain was stalled. The first, which could be spared, was accepted, and the second refused.
