# A sync returned 0 for heap that no lender held

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a job in 8 GiB wrote 32 MiB and synced, and nothing was sent: if they were blocks of 4 MiB, lines with a locked page, or a grown mapping.
- **Cause:** a sync looked only at the cache's queues. The local pool and ceded lines are in none, and a grown mapping was local. The rule: a sync saves the whole heap.
- **Fix:** a sync sends a snapshot of each ceded line, but for a file's pages. It also copies the pool's changed pieces to the lenders (`pool_copy.rs`).
  [A grown mapping is far](mappings-escape-budget-and-capacity.md).
- **Test:** `sync_sends_the_local_pool_once` and `sync_sends_lines_that_must_stay_local` in `tests/e2e/tests/memory/footprint.rs`; seen to fail without the fix.
- **Cost:** not measured. Each sync reads and hashes the pool, of up to 256 MiB, and sends every ceded line. The pool's copy counts against capacity and quota until the job ends.
- **Attempts to break it:** A second engineer synced a pool of under 2 MiB, and one in a full cluster. Both were skipped, and
  [are mended](sync-skips-a-small-pool.md).
