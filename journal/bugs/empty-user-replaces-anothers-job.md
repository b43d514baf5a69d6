# With an empty `$USER`, `--replaces` ended another user's job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** two users ran `--name nightly --replaces nightly` with `USER` set and empty. Both jobs had the owner `""`, and the second killed the first.
- **Cause:** the owner was whatever `USER` held, and nothing else was compared. By reading, the same held for a `USER=root` that a supervisor had left behind, and an id matched any owner's job.
- **Fix:** [a variable is skipped](../../crates/cluster/src/host.rs) if it is empty or names another account. Without `--owner`, the job's entry also has the account of its user id, and [both must match](../../crates/supervisor/src/agent/replacing.rs), for an id too. An empty `--owner` is refused.
- **Rejected:** the account alone. In containers all users may be root, and only `USER` tells them apart.
- **Test:** `a_rerun_never_ends_another_users_job` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** another user's dead job now takes `farside cancel --forget`.
- **Attempts to break it:** a rerun missed its own user's job from a machine whose `/etc/passwd` lacked the account. Either the number or the name may now match, and a rerun says so when it passes over a job that it names.
  The test is `a_rerun_finds_its_job_from_a_machine…`.
