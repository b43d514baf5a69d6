# A sync that could not save sectors ended the job

**Status:** mended.

- **How it showed:** with a store in the shared cache and the lenders paused, a sync ended the job with status 69. With the store in a line it returned -1.
- **Cause:** a sector's write-back had no way to fail. The rule: a sync that cannot save something returns -1, and loses nothing.
- **Fix:** the sectors become dirty again, and the sync gives up. Their lines stay half recalled until somebody wants them. A fault, a `free` or a `fork` that needs such a line
  meanwhile still ends the job when its own wait fails.
- **Test:** `crates/cache/tests/failed_sync.rs`; seen to fail without the fix. The model check of a sector now lets writes fail.
- **Cost:** after a failed sync the shared cache keeps its memory until the next sync.
- **Attempts to break it:** none yet by anyone but its author.
