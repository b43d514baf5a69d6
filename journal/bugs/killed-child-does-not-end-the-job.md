# Farside killed an orphaned forked child, and the job went on

**Status:** mended.

- **Found by:** reading; the exit by generated code was a known bug.
- **How it showed:** a step forked and was killed. Its child needed a page, and the gatekeeper killed it. `step | awk` printed `total 0`, with status 0. After an exit by code that a job had generated under `MAP_32BIT`, its child was killed too.
- **Cause:** only the parent can serve its child. And the gate let every exit from the first 4 GiB pass, as static programs lie there.
- **Fix, in part:** the gate stops exits from 1 GiB upwards, where the kernel puts such mappings.
- **Test:** `an_exit_by_code_in_a_low_mapping…` in `tests/e2e/tests/supervision/endings.rs`; seen to fail without the fix.
- **An attempt that was undone** (f6c7da37): the gatekeeper ended the whole job with 78 before it killed such a child. A test from outside then had `timeout --foreground 5 step; fallback` end on a healthy cluster,
  and plain `timeout` in 3 of 54 runs. Nothing tells a script that waits for the orphan's work from one that has given it up, and the second is far more common. `a_script_goes_on_when_a_step…` holds that, and fails on the attempt.
- **Fix, of the cause:** [a guardian process](../fork-guardian.md) serves the child, which lives on. That page has the cost.
- **Tests:** `tests/e2e/tests/processes/orphans.rs`; and in `endings.rs`, `a_script_goes_on_when_a_step…` now demands the total, and `an_exit_by_code_in_a_low_mapping…` a dictated address too. Seen to fail without the fix.
