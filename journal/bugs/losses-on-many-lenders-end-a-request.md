# A request to a hot slab was given up after one lost connection to each of many lenders

**Status:** mended.

- **Found by:** the store's simulator.
- **How it showed:** in the simulator's congested case, a write failed although no lender had.
- **Cause:** eight losses in a row counted as hopeless, whichever lenders they were to. The rule: only a lender that keeps failing makes a request hopeless.
- **Fix:** one lender must account for at least four of them. That is always so for a slab with two copies.
- **Test:** `losses_are_hopeless_on_two_lenders…` in the store's dispatcher, which cannot be built without the fix. The soak now runs the congested case too.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a tester's notes: Two tuned jobs wrote and synced for a minute, twice, while the connections of 14 slow lenders were reset at random, ten
  times a second. No request or sync failed; whether a slab had extra copies was not checked.
