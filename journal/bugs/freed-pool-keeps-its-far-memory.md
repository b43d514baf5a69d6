# Small blocks that were freed kept their far memory

**Status:** mended.

- **How it showed:** a job allocated and freed 114 MiB of small blocks, and was then refused 160 MiB of lenders that hold 256.
- **Cause:** [the room for the pool's copy](sync-skips-a-small-pool.md) followed the pool's high-water mark. The rule: after a free, more is granted.
- **Fix:** that room is kept by the line. The heap's trim, each second and before any refusal, gives back the room of each line that is empty and does not follow a live one.
- **Test:** `a_pool_that_was_freed…` in `tests/e2e/tests/memory/footprint.rs`; seen to fail without the fix.
- **Cost:** a line of the pool that is used again after a second asks the lenders again, and is sent again by the next sync.
- **Found by:** an attempt to break the fix of the sync.
- **Attempts to break it:** a tester's notes: Four threads filled, synced, freed and trimmed the pool for 14 s beside forks and a lender's crash, with budgets of 256 MiB
  and 4 GiB. No refusal, failed sync, hang or wrong value.
