# A job ended with status 0, and its forked child was killed afterwards

**Status:** mended: a job that ends with its own status leaves no child that depends on it. Open: [a child still dies with a job that crashes](../../tests/bugs/README.md).

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** `farside rehearse` passed a job that left by a raw `exit_group`, although its child was then killed.
- **Cause:** the rule: a job's status is final, so it must part from its children first. Raw exits did not; nor did a job whose child's
  snapshot was too large; and a fork by another thread could follow the parting. The gatekeeper also killed only the child that had faulted.
- **Fix:** every exit ends in [one function](../../crates/runtime/src/process.rs), to which the gate brings a raw `exit_group`. A job whose threads have all ended
  by the system call `exit`, which used to hang, is noticed within a second. If a child is too large to leave, the job
  feigns its end, for which the child may be waiting; if that does not help, it ends with status 78.
  After a crash, [all the children](../../crates/gate/src/children.rs) are killed together, with one message.
- **Test:** `forks.rs`: `a_child_that_outlives_the_job_keeps_its_snapshot`, `a_child_that_is_too_large_to_leave_*` and
  `the_children_of_a_killed_job_end_together_with_one_message`; seen to fail without the fix.
- **Cost:** a job whose idle child is too large to leave waits 10 s and fails, even if that child would have touched nothing more. The gate
  stops a descendant's `exit_group` by its own instruction, [unless it may be a static program](static-child-hangs-at-exit.md).
- **What is left:** the job alone knows where a snapshot is, and repairs it. To serve children after a crash, another process would need
  that knowledge at every instant, and pages in flight would still be lost. That was not built.
- **Attempts to break it:** a tester broke it twice. The gate's new rule for `exit_group` hangs 3% of the exits of a static, threaded child under a timer
  ([static-child-hangs-at-exit](static-child-hangs-at-exit.md); a regression). While an exit waits for a child, the other threads run on and can change the status from 3
  to 0 ([threads-run-on-after-exit](threads-run-on-after-exit.md); a regression only for `syscall`). `daemon` twice in a row held. The path for a child that is too large
  to leave was only read.

All this waiting at an exit has since gone: [a guardian process](../fork-guardian.md) serves the children.
