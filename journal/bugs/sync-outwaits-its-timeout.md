# A sync that could not succeed waited six times its timeout

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** one of three lenders died, and the others lost their large packets. With a timeout of 5 s the sync failed after 32 s.
- **Cause:** failed pulls counted only from the fourth failure of one slab. Slabs take turns, and each try is twice as patient as the last.
- **Fix:** all of a job's repairs share one clock, which only bytes that reach a new copy set back. Targets report such bytes four times a second. It counts once a copy that the job carried has failed too, or a short timeout would end a job whose lenders are merely apart.
- **Test:** `repairs_that_move_nothing_fail_a_sync…` in the store's `faults`, which counts tries, not seconds.
- **Cost:** one more message in the protocol.
- **A relative:** a tuned loop waited the timeout once for its look-ahead, and again for the read. A read ahead now fails after an eighth of it: `crates/cache/tests/impatient_reads.rs`.
  To shorten the second wait instead would have ended jobs that survive untuned.
