# An orphan's sync failed beside one unreachable lender

**Status:** mended.

- **Found by:** a test of the store from outside.
- **How it showed:** one lender of four was cut off from the job alone. A forked child whose parent had exited waited out the timeout in its sync, and got `EIO`.
- **Cause:** the guardian counted only the copies that it reached, and waited for others to repair. The caretakers reached both copies, and saw nothing to do.
- **Fix:** the heap has [an owner](../orphaned-heaps-have-an-owner.md), whose sync is that of any job. So it also asks stopping lenders to take turns.
- **Test:** `an_orphan_syncs_although_its_job_alone_is_cut_off_from_a_lender` in `orphans.rs`.
- **Cost:** two threads, and a session with each lender, for each orphaned heap.
