# A sync that could not save sectors ended the job

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** with a store in the shared cache and the lenders paused, a sync ended the job with status 69. With the store in a line it returned -1.
- **Cause:** a sector's write-back had no way to fail. The rule: a sync that cannot save something returns -1, and loses nothing.
- **Fix:** the sectors become dirty again, and the sync gives up. Their lines stay half recalled until somebody wants them. A fault, a `free` or a `fork` that needs such a line
  meanwhile still ends the job when its own wait fails.
- **Test:** `crates/cache/tests/failed_sync.rs`; seen to fail without the fix. The model check of a sector now lets writes fail.
- **Cost:** after a failed sync the shared cache keeps its memory until the next sync.
- **Attempts to break it:** a tester's notes: 23 syncs failed under paused lenders after loops of atomics or locks, and the job went on. No answer was wrong, but a
  compare-and-swap loop then spins for ever (find [atomics-spin-after-a-failed-sync](atomics-spin-after-a-failed-sync.md)).
