# `farside cancel` succeeded while the job's processes went on writing

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a local or static step, or a subshell, outlived the grace if it ignored SIGTERM or if its parent had gone.
- **Cause:** the agent knew processes without a seat only by their present parents, and waited only for seats.
- **Fix:** `farside run` [marks its process](../../crates/supervisor/src/os/mark.rs) by the soft limit on file locks, which Linux ignores and every descendant inherits. The agent signals all that have the mark, and reports a cancelled job's exit after the last.
- **Test:** `cancelling_succeeds_only_once…` in `tests/e2e/tests/supervision/endings.rs`; seen to fail without the fix.
- **Cost:** in a job, `ulimit -Sx` shows a number above 2^62 in place of `unlimited`.
- **Other ways, rejected by reasoning:** polling for descendants misses `(step &)`. Local steps have no token in their environment. A cgroup needs rights that most users lack. Only an ancestor can be a subreaper, and `farside run` becomes the job.
- **What is left:** an orphan without a seat is missed if it has reset that limit, or if the job started under a hard one. [A second limit](background-subshell-leaves-its-job.md) has since mended both.
- **Attempts to break it:** root without `CAP_SYS_RESOURCE` could not read the mark of another user's orphan by `prlimit`. It is now read from `/proc`; the test is `cancelling_reaches_another_users_orphan`. `su` and `runuser` reset the limit, so their orphans are still missed.
