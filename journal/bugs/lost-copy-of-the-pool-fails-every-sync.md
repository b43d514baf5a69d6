# Once both lenders of the pool's copy had died, every sync failed

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** the job had all its data locally, and two empty lenders in reach. Each sync waited its whole timeout, and failed.
- **Cause:** the copy of local memory kept its slabs for good, and a sync waits for every slab of the job's.
- **Fix:** a sync moves such a copy to a new slab if none of its lenders answers and others have room. The old slab goes back only once the new one is filled, as its lenders may return.
- **Test:** `a_copy_of_local_memory_is_made_again…` in `tests/e2e/tests/durability/syncs.rs`; seen to fail without the fix. The case that first showed it passes too, and has left `tests/bugs`.
- **What is left:** [the sync that met the loss](sync-fails-on-a-copy-that-it-could-remake.md) is mended since. A lost slab of far lines fails every sync, even if all of those lines are local.
