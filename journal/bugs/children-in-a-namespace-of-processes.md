# `unshare -p` ended a step, and hung a child that had its ancestor's id

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** as a step, `unshare -p echo hello` ended with "cannot start a thread". As a container's first process, `unshare -pf echo hello` hung.
- **Cause:** only a worker checked that it could have threads. And the runtime told its own process from a forked child by the id, which was 1 for both, so the child's `exec` waited for threads that it did not have.
- **Fix:** a step that can have no threads runs locally. A process is told by its id and by how many forks lie behind it.
- **Test:** `children_can_be_given_a_namespace…` in `tests/e2e/tests/processes/workers.rs`; seen to fail without the fix.
- **Cost:** none.
