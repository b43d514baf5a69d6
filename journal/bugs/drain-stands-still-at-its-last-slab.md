# A drain of a full cluster stood still at its last slab

**Status:** mended.

- **Found by:** the store's simulator, at seeds 23636 and 43123.
- **How it showed:** nearly all free memory was on one lender, where it was promised for repairs. The last slab never left the draining lender.
- **Cause:** the search plans a slab where it overflows least. That was a lender full of copies, none of which fitted elsewhere, so nothing made way. The promises on the other could have moved at no cost.
- **Fix:** after four rounds without progress, a slab is planned only where the memory is free, even if it is promised. Allocations are planned likewise.
- **Test:** `a_drain_ends_although_all_free_memory…`, with both seeds; seen to fail without the fix. The soak leaves out no seed any more.
- **Cost:** none known. It is still a search, and proves nothing for other layouts.
- **Attempts to break it:** a tester's notes: 172 drains on real clusters of four to eight unequal lenders, with one to three jobs: 69 of a full cluster beside a barely
  larger replacement, and 103 with the largest heap at which the drain was accepted. All ended, and every job outlived a further crash; it held, though no run is known to
  have reached the new branch.
