# A forked child that dropped root kept a thread that was root

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** after `setuid`, the child sent a signal to its pager thread, and the handler read a file that only root may
  read.
- **Cause:** a thread of ours served the child's faults from inside it. The child also kept `/dev/userfaultfd`, the secret, and a
  socket on which it could name any fork. The rule: a child holds nothing that it has given up.
- **Fix:** the job serves the faults from outside. The child keeps one socket, which is tied to its own snapshot. The secret lives
  in a page that is wiped on fork, and its copies on stacks and in freed memory are cleared.
  [SECURITY.md](../../SECURITY.md#forked-children) says what a child can still do.
- **Test:** `child_has_no_thread_or_file_of_ours` and `a_child_does_not_have_the_secret` in `tests/e2e/tests/processes/forks.rs`; seen to
  fail without the fix.
- **Cost:** see [the design](../runtime-fork.md#what-it-costs).
- **Attempts to break it:** A second engineer had the child, or the job, call `chroot` and become `nobody`, and a child enter new
  user, network and process namespaces, and then fork. All read their snapshots. No attempt was made to regain a right.
