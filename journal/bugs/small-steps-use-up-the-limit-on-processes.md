# Small steps used up the limit on processes

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** under `ulimit -u 1024`, `make -j24` of small tools failed with "Cannot fork". After 50 idle `sleep`s, a later step got only 55 of its 100 threads.
- **Cause:** each `sleep` held 28 threads of ours, and each starting step 64 more for a moment.
- **Fix:** a step is [dormant](../dormant-steps.md) until it needs far memory.
- **Test:** `a_small_step_has_only_its_own_threads` in `tests/e2e/tests/processes/dormant_steps.rs`; seen to fail without the fix.
- **Cost:** none. A step that does need far memory still needs 64 places for a moment, and stays local without them.
