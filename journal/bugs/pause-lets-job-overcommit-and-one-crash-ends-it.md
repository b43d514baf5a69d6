# While a third lender was away, a job was granted what could never be repaired

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** lenders of 256, 256 and 96 MiB granted 192 MiB while the small one paused. A later crash ended the job.
- **Cause:** with one of three away, the cluster passed for one of two, which needs no standbys. The rule: a grant without a standby is bounded by what the whole cluster could have repaired.
- **Fix:** a third lender counts while it is away, also if it is dead or has never answered. Every grant without a standby goes through [the shortfall](../../crates/store/src/protocol/coordinator/shortfall.rs), whose bound now knows unequal lenders and hosts.
  No grant with standbys may pass that bound either: once the lender was back, an allocation used to get its room before the older slabs did.
  That also ends the allowance once smaller replacements hold as much, so `whatever_is_granted_leaves_room…` has its first replacements again, and passes seed 97.
- **Test:** `a_third_lender_that_is_away…` and `the_room_that_a_lender_brings_back…` in the store's simulator; seen to fail without the fix.
- **Cost:** with one of three lenders silent, the first allocation waits up to 3 s. A job that has seen three stays within their bound, even if the smallest is retired.
- **Attempts to break it:** A second engineer let two jobs take all that they could while a lender was away, and killed the largest after its return, in eight runs. No job ended. But a job
  that starts while the small one of 200, 200 and 64 MiB is away is held to what the three could repair, and the saved checker takes that for a false refusal
  (promise 22). That [is mended](absent-third-lender-refuses-early.md).
