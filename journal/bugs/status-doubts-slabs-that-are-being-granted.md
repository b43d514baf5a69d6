# `survives` was null while jobs allocated

**Status:** mended.

- **Found by:** [the night on separate machines](../night-with-harder-faults.md#what-else-showed).
- **How it showed:** in a quarter of the looks, `farside status` said that jobs might not survive a lender's loss. With three jobs that allocate and free without a pause on eight lenders, it said so in 87, 89 and 109 of 150 looks.
- **Cause:** the lenders' reports are not of one moment. A slab that was being granted or freed showed its two copies, and not its standbys. Slabs that seemed to lack a *copy* were looked at again, but not these.
- **Fix:** they are now, up to three times. A slab that lacks its standby at each look still counts.
  The first form took the last look for the truth, so a slab without a standby could seem to lack a copy if that look met a fence. An older test caught that.
- **Test:** `a_slab_whose_standby_was_seen_just_before_its_promise_has_one`. Under the load above, 0 of 300 looks were null.
- **Cost:** while some slab does lack a standby, `status` asks each lender four times and not once.
- **What is left:** nothing was measured during restarts, where 58% of the looks were null. A slab whose standby has just left does lack one, and null is then the truth.
