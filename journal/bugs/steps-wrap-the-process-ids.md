# Each step used 92 process ids

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `xargs -P4` ran 1,500 tasks that named their output by `$$`. Ids came round after 356 steps, so 31 to 38 parts were overwritten, with status 0.
- **Cause:** every step started 64 placeholders and 28 threads before its `main`.
- **Fix:** a step is [dormant](../dormant-steps.md) until it needs far memory. One that does still takes those ids.
- **Tests:** `a_small_step_takes_one_process_id` and `a_small_step_has_only_its_own_threads` in `tests/e2e/tests/processes/dormant_steps.rs`; both seen to fail without the fix.
  The others there show that a step still gets far memory, whatever it has done first.
- **Cost:** a small step's memory is measured [from outside](../dormant-steps.md#the-budget). Room for one is made before it begins, as it was.
