# After a failed sync, an atomic update in a tuned job spun for ever

**Status:** mended.

- **How it showed:** the lenders were back, and four threads stayed in a compare-and-swap loop.
- **Found by:** an attack on [an earlier fix](sync-of-sectors-ends-job.md).
- **Cause:** the sync had left their lines half recalled. A load still succeeded there, an exchange did not, and neither ended the recall. Unlocking a mutex had the same loop.
- **Fix:** a load that an exchange may follow [first asks whether the line is shared](../../crates/shared-cache/src/access.rs), and otherwise takes the slow way, which ends the recall.
- **Test:** `crates/cache/tests/atomic_after_failed_sync.rs`; seen to fail without the fix.
- **Cost:** one more load from the table of lines for each atomic update; not measured.
- **Attempts to break it:** a tester's notes: reran the first reproducer, and ran tuned atomics in three threads beside syncs (no failed one); held.
