# `cancel` missed a step with a `farside run` of its own

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** that step went on and published after `cancel` or `--replaces` had succeeded.
- **Cause:** an inner job was left out of its parent's signals, as it is out of its budget.
- **Fix:** it gets them, as do the orphans that wear its mark while its first process lives. So it is when Farside has to end the outer job.
- **Test:** `a_step_with_a_farside_run_of_its_own…` in `reruns.rs`. Seen to fail without the fix.
- **Cost:** none.
