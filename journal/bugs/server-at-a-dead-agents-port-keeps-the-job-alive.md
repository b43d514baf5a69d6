# Another server at a dead agent's port kept the job alive

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the rerun waited for ever, and `--forget` was refused.
- **Cause:** a hang-up passed for an agent with too many callers.
- **Fix:** such an agent answers before it hangs up, and only that answer is life.
- **Test:** `a_server_that_hangs_up_is_no_agent…`.
- **Cost:** none.
