# A job's writes waited for ever when all lenders were restarted during a repair

**Status:** mended. b145d9d3 has it too.

- **Found by:** a test from outside of [the restart of all lenders](restart-of-all-lenders-refuses-an-allocation.md).
- **How it showed:** one of two lenders crashed and returned. While its repair was half done, both got SIGTERM. The job's writes to the slabs with one copy waited for a second host, and both lenders stayed for the job. Nothing had moved 50 s later, in 3 of 3 runs.
- **Cause:** the half-repaired lender could have left, as the other had every slab. But lenders that are out of time count on each other only at a job's request, and only a waiting allocation sent that.
- **Fix:** a write or a sync that waits for room for a second copy [asks too](../../crates/store/src/protocol/coordinator/restarts.rs). A slab that merely has one copy does not: after a stop for good, the turn would take away second copies that a job could have finished with.
- **Test:** in the simulator, `a_restart_of_all_lenders_during_a_repair_takes_turns…`; on real processes, `tests/bugs/write-waits-for-ever-when-all-lenders-stop-during-a-repair`.
- **Cost:** none while no lender is stopping.

If every lender has a true last copy, as when the crashed one has not returned, none can go. The job then asks for a lender to be added.
