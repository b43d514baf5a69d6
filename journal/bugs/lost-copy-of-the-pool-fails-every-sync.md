# Once both copies of a line of the local pool are lost, every sync fails

**Status:** open.

- **Found by:** a test of the store from outside, at 1a2f8d8f.
- **How it showed:** two lenders died within one repair. The job lived on with all its data, but each sync waited for its timeout and failed, with two empty lenders in reach.
- **Cause:** nothing gives up a lost slab of the pool's copy and reserves another.
- **Fix:** none yet, and none tried.
- **Test:** [an expected failure](../../tests/bugs/lost-copy-of-the-pool-fails-every-sync/run).
- **Cost:** none.
