# An accepted drain stood still beside a suspended job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** on six nearly full lenders on three hosts, 8 of 17 drains stopped at their last few MiB.
- **Cause:** caretakers took only room that was not promised, and move no other slab out of the way as a job does.
- **Fix:** as a last resort a draining lender's copy takes the room that was promised against its loss, which is there by construction. Standbys are then sought anew, as after a crash, and the drained lender takes repairs while it runs. A lender that only shrinks does not do this.
- **Test:** `each_drain_that_is_accepted_ends_beside_a_suspended_job…` in `suspension.rs`.
- **Cost:** some slabs can be left without room for repair, which `farside status` shows.
