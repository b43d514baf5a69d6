# A first sync returned 0 with no two lenders in reach

**Status:** mended.

- **Found by:** a tester of [the fix for small pools](sync-skips-a-small-pool.md), and one of the core.
- **How it showed:** a job whose heap was all in its local pool synced while the lenders were paused or dead. It returned 0, and nothing was sent.
- **Cause:** every refusal of room for the pool's copy was taken to mean a full cluster. The rule: no sync succeeds with fewer than two lenders.
- **Fix:** a refusal says how many lenders answer, and the sync fails with `EIO` if that is under two.
- **Test:** `a_first_sync_fails_with_one_lender_although_the_heap_is_all_local` in `tests/e2e/tests/memory/footprint.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: eight cases: it saved with two lenders, on one host, after one of three was killed and over a short pause; it failed with
  one lender left, and saved once they were back. With one of two lenders drained it still returns 0 and sends nothing
  ([first-sync-succeeds-while-one-of-two-drains](first-sync-succeeds-while-one-of-two-drains.md)).
