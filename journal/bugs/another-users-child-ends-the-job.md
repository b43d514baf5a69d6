# A forked child that had become another user could end the job

**Status:** mended in part.

- **Found by:** reading. SECURITY.md admitted it.
- **How it showed:** after `setuid`, one message on its socket ended the job with 78. It could also write to all that the job's processes share.
- **Cause:** the job trusted every forked child alike.
- **Fix:** when a forked child without a runtime changes its user, it [drops the shared memory and tells its ancestors](../../crates/runtime/src/fork/mod.rs). If it or a descendant cannot be served after that, it alone is killed, with a message.
- **Test:** `a_forked_child_that_has_become_another_user…` in `tests/e2e/tests/confined.rs`; seen to fail without the fix.
- **Cost:** the job goes on after such a child's end, as after its crash. No design gives both: whoever can have the job end for its sake can end it.
- **What is left:**
  - Such a child can borrow `/dev/userfaultfd` by announcing a fork (`tests/bugs/another-users-child-borrows-userfaultfd`). Only a process itself can make its userfaultfd, so refusing would break every fork after `setuid`.
  - A step, or a forked child that has grown or started a thread, stays one of the job's processes when it changes its user. It needs its seat, and the loss of its data must end the job. So it can also feign that.
  - A change of user by a bare system call is not seen.

## Why the device is still lent

Weighed again with [the guardian](../fork-guardian.md), on paper. A userfaultfd belongs to the process that makes the call, so no other process can make one for a grandchild.
Refusing the loan would end every worker that forks after `setuid`. An unprivileged userfaultfd cannot serve the kernel's accesses, so that worker's `exec` would fail.
`UFFD_FEATURE_EVENT_FORK` would do, for jobs with `CAP_SYS_PTRACE` only; the copy of its own userfaultfd that waits in the child's socket would have to go too. That was not tried.

## Why a far step can still end its job

Farside must end the job when a step has lost its data, or a pipeline would print a wrong total. But a step can always lose its own data in earnest, by releasing its slabs with its own key.
So no check can tell a feigned loss from a true one, and the only choice is which promise gives way. The wrong total was judged the worse.

Room beyond the quota could be bounded: the agent could compare the lenders' figures with the job's limit. That was not tried, and nor was `UFFD_FEATURE_EVENT_FORK`.

## Two more attempts

An agent that polls the lenders, and ends a job that such a child keeps over its quota, passed its test. A copied key escaped its count, it had no full run of the tests, and it is not merged.
Using `EVENT_FORK` in place of the loan of `/dev/userfaultfd` either leaked or read zeros.
