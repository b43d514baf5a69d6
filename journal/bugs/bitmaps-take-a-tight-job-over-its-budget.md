# The allocator's bitmaps took a tight job over its budget

**Status:** mended.

- **Found by:** `the_bitmaps_of_scattered_frees_stay_under_the_cap`, which failed by chance.
- **How it showed:** 49 MiB in a budget of 48. The margin was less than the resident part of the runtime's code varies with the page cache.
- **Cause:** bitmaps took their whole local allowance, even when globals had left no room for that. A wrong guess: that dropping the runtime's code after its start would help. Nearly all of it came back.
- **Fix:** in a large heap, new bitmaps are far once the budget is nearly full. That test now peaks at 42 MiB.
- **Test:** that one, unchanged.
- **Cost:** frees may fault sooner in such a job.
