# A first sync returned 0 while one of two lenders was drained

**Status:** mended.

- **Found by:** a tester of [the fix](first-sync-succeeds-without-lenders.md) for lost lenders.
- **How it showed:** nothing was sent.
- **Cause:** a drained lender counted as one that answers.
- **Fix:** only those that take copies count.
- **Test:** `a_first_sync_fails_while_one_of_two_lenders_is_drained` in `tests/e2e/tests/memory/footprint.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The first sync failed with EIO while one of two lenders was drained, and sent the pool once the drain was cancelled. It
  held.
