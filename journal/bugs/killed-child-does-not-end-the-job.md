# Farside killed an orphaned forked child, and the job went on

**Status:** mended in part.

- **Found by:** reading; the exit by generated code was a known bug.
- **How it showed:** a step forked and was killed. Its child needed a page, and the gatekeeper killed it. `step | awk` printed `total 0`, with status 0. After an exit by code that a job had generated under `MAP_32BIT`, its child was killed too.
- **Cause:** the gatekeeper knew only the child's family. And the gate let every exit from the first 4 GiB pass, as static programs lie there.
- **Fix:** each process shows the gatekeeper the record of its job's end. That [ends the job with 78](../../crates/gate/src/children.rs) before it kills the family, unless the child is another user's. The gate stops exits from 1 GiB upwards, where the kernel puts such mappings.
- **Test:** `nor_does_a_pipeline_go_on…` and `an_exit_by_code_in_a_low_mapping…` in `tests/e2e/tests/endings.rs`; seen to fail without the fix.
- **Cost:** a script that kills a step on purpose ends with 78 if that step's forked children live on and need far memory.
- **What is left:** the first process can still exit unseen by code at an address that it dictates. Its status is then given before the child faults. `tests/bugs/generated-exit-leaves-a-child` now shows that.
  Stopping every exit would let a signal make a static program's fail. The cure is to serve snapshots from another process, which was not tried.
