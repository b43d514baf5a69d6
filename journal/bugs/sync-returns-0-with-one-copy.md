# `farside_sync` returned 0 for writes that only one lender held

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** lines left the job, a lender died, and then a sync returned 0 at once. The next crash ended the job.
- **Cause:** a sync waited only for slabs that had been written during their repair, and trusted what the job believed of its lenders. The rule: it answers for every earlier write, on evidence no older than the call.
- **Fix:** [the coordinator](../../crates/store/src/protocol/coordinator/syncs.rs) waits until no slab lacks a copy, then asks every lender that holds one, and starts again if a slab loses a copy meanwhile.
  It fails once a slab has been beyond repair for the unreachable timeout. Slabs that were never written count too.
- **Test:** `a_sync_waits_for_the_repair…` and `a_sync_fails_although_nobody_has_noticed…` in `crates/store/tests/faults`, and the checker's `idle-sync-with-one-lender` and
  `holder-killed-after-sync`; all seen to fail without the fix. The simulator now syncs, checks that each holder could die, and often kills one; it catches the plant `sync-trusts-old-answers`.
  The checker's judge used to accept a sync with one lender in reach if its thread had not just written. It no longer does.
- **Why `sync-with-one-lender` missed its plant:** `acknowledge-after-one-copy` forgives a failure only if it comes before the other lender's answer, or in a relay's reply. In that scenario lenders fall silent.
  A relay then never replies, and of two direct links the silent one fails last; after that the slab takes no writes. So the planted lines never acknowledge anything there.
  That was confirmed on two lenders, with either one frozen, with relays and without.
- **Cost:** each sync takes one more round trip, through the store's thread, and during a repair it waits for all of it. Not measured.
- **Attempts to break it:** A second engineer synced idle jobs at the moment of a kill, an empty restart, a pause, two kinds of partition and a kill
  during SIGTERM, and then killed another lender (`sync-after-unnoticed-loss`, which 7f4d0a7 fails); and synced when no repair could end. Found
  nothing.
