# A sync skipped a small pool, or one for which there was no room

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a job wrote 1 MiB in small blocks, its sync returned 0, and nothing was sent. So too with a larger pool in a full cluster.
- **Cause:** the sync asked for the copy's room only when it needed it, and forgave a refusal. The rules: a sync that returns 0 has saved the whole heap, and
  memory that was granted has its room on the lenders.
- **Fix:** the copy has [slabs of its own](../../crates/cache/src/space/pool_room.rs). They are reserved before the job's first far memory or at its first sync, and from then
  on before the pool grows. If that is refused, the block comes from the general arena or is refused too; heavy users of the pool stop 512 KiB short, so that a
  program can still report it. A job that has had no far memory reserves nothing, so in a full cluster its sync fails, with `ENOMEM`.
- **What was tried:** returning 0 there, for the sake of the refused jobs in `fleet.rs`. That was a false answer. Reserving at every job's start would not
  help a job that starts in a full cluster, nor that test: its 41 pools and its first heap take 322 MiB of 312.
- **Test:** `a_first_sync_fails_if_the_lenders_have_no_room…`, `sync_sends_a_small_pool_too` and `sync_sends_the_pool_when_the_job_has_filled_the_lenders` in `tests/e2e/tests/memory/footprint.rs`; seen to fail without the fix.
- **Cost:** that failed sync, where no lender's loss could have harmed the job. The pool now counts against capacity and quota in every job that has far memory, in steps of 2 MiB, whether or not it ever syncs. So a job that is bound
  to its `--reserve` gets that much less of other memory. A sync reads and hashes even a small pool. Not measured.
  A small allocation for which the pool must grow waits until two lenders answer, as a large one does. That hung `exhaustion.rs` once, when the lenders were paused
  before `getchar` had its buffer; the test's program now allocates that first.
- **Attempts to break it:** a tester's notes: a first sync with all lenders paused, or two of three dead, returns 0 and sends nothing (find
  [first-sync-succeeds-without-lenders](first-sync-succeeds-without-lenders.md)). Freed pool memory keeps its far memory (find
  [freed-pool-keeps-its-far-memory](freed-pool-keeps-its-far-memory.md)). Forks and syncs while four threads grew the pool held.
  A tester's notes: as a second reader, ran the old and the new form of `reading_later` with both lenders paused, and with one killed and one paused. Both took their
  input, blocked in the read of the data, and ended alike; the new form is as strict.
  A tester's notes: In a full cluster eight first syncs in a row failed with ENOMEM, and one succeeded and sent its pool once there was room. It held.
