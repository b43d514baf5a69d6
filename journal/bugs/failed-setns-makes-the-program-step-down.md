# A failed `setns` made the job's own program step down

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a program made a `setns` that was invalid anyway, and then did its work. `--stats` had zeros. Under `--children local` it was wholly local, also after an optional `unshare(CLONE_NEWUSER)`.
- **Cause:** the first process [stepped down](../the-first-process-steps-down.md) at any `EINVAL`, and did not ask whether it could be far again as a step.
- **Fix:** a `setns` counts only if it names a namespace of users, mounts or time. Under `--children local` only a script's last command steps down; the job's own program is told, as it used to be.
- **Test:** `a_namespace_that_is_out_of_reach_leaves_the_jobs_own_program_as_it_is` in `tests/e2e/tests/processes/last_commands.rs`; seen to fail without the fix.
- **Cost:** one `ioctl` after a `setns` that has failed.
- **What is left:** with far children, a program that asks for such a namespace steps down, and its `--stats` ends there, even if the kernel then refuses for another reason.
