# After pauses, caretakers piled a suspended job's copies on the same lenders

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** four lenders of 128 MiB held a suspended job's heap of 164, and paused for 9 s, one at a time. They went from about 83 MiB each to such as 128, 128, 12 and 64, and slabs lacked standbys.
  A crash then left 12 MiB with one copy, beside 64 MiB that were free, until the job woke.
- **Cause:** when a paused lender returns, each of its slabs has three equal copies. Caretakers kept the two on the lowest ids, which is the same order for every slab.
- **Fix:** a clone remembers whose copy it was made to replace, and goes if that is back. Next, the job's own copies come before clones. So the placement returns to the one that had room for every repair. A lot for each slab decides what is left.
- **Tests:** in the simulator, `a_suspended_jobs_copies_are_where_it_placed_them…`, seen to fail without the fix; on real processes, `tests/bugs/caretakers-pile-copies-on-the-same-lenders`.
- **Cost:** a few bytes for each copy in a stock.

The lot alone would spread the copies, but at random, and caretakers move none for a standby's sake. Preferring the job's copies alone would not do after a real loss, when a clone's own lender pauses.
