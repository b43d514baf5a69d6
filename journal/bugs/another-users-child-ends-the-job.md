# A forked child that had become another user could end the job

**Status:** mended in part.

- **Found by:** reading. SECURITY.md admitted it.
- **How it showed:** after `setuid`, one message on its socket ended the job with 78. It could also write to all that the job's processes share.
- **Cause:** the job trusted every forked child alike.
- **Fix:** when a forked child without a runtime changes its user, it [drops the shared memory and tells its ancestors](../../crates/runtime/src/fork/mod.rs). If it or a descendant cannot be served after that, it alone is killed, with a message.
- **Test:** `a_forked_child_that_has_become_another_user…` in `tests/e2e/tests/processes/confined.rs`; seen to fail without the fix.
- **Cost:** the job goes on after such a child's end, as after its crash. No design gives both: whoever can have the job end for its sake can end it.
- **What is left:**
  - A step, or a forked child that has grown or started a thread, stays one of the job's processes when it changes its user. It needs its seat, and the loss of its data must end the job. So it can also feign that.
  - A change of user by a bare system call is not seen.

## Why the device was lent at first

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

## The device is no longer lent

- **Fix:** the guardian lends nothing to such a child's descendants. They use their user's own right, and without one the [`fork` fails](../../crates/runtime/src/fork/estrangement.rs) with `EPERM` and a message.
  `vfork`, `posix_spawn`, `system` and `popen` need no userfaultfd, and work as before.
- **The child's own userfaultfd** was as good as the device, since it too can hold up the kernel's accesses. A copy waits in the child's socket, so that the child reads no zeros if the guardian and the gatekeeper are both killed.
  At the change of user, that copy is now given to an asynchronous poll that never completes. The kernel holds the file until the child's memory goes, and no call gives it back.
- **Options,** on paper:

  | Option | Why not |
  |---|---|
  | Close that copy | It trades a leak for zeros, if the guardian's alarm is blocked or late |
  | Register it with an `io_uring` | Containers forbid those |
  | Make the grandchild's userfaultfd in it by `ptrace` | Its own seccomp filter could feign the `close` of the device, and a sibling could take that by `pidfd_getfd` |
  | Fetch the whole heap before such a fork | It is many times the budget |

- **Killed alone.** A sound program could come to that by a fork that could not be announced, or by a bare `mremap`. Both now fail with an `errno` instead. Lost data always ended the whole job.
  What remains is what a child can feign, such as a newborn's word that it has no descriptor left. That must not end the job, so the child is killed with a message, and its parent sees `SIGKILL`.
- **Tests:** three in `confined.rs`, on such a child. Before the fix it received both the device and its own userfaultfd. With a filter that feigns the poll, the third reads zeros.
- **Cost:** such a child's `fork` used to work. Its exit waits for the kernel to free the poll's context. Neither was timed.
- **What is left:** where `_Fork` cannot be diverted, no handler can fail a fork, so the child that forks is killed. Without asynchronous I/O the copy stays in the socket.

## The quota

- **Fix:** the agent of a job with a quota [asks the lenders](../../crates/supervisor/src/agent/tree/quota.rs) every 10 s, and ends the job with 78 if three looks in a row find over one and a half times its limit.
  It counts by the job's id and not by its living heaps, so a key that was copied out of a process that has ended counts too.
- **Why so much slack:** to end a sound job is worse than the leak. Lenders answer at different moments, and one that returns has copies of slabs that were freed. Both are bounded guesses, not measurements.
- **Not chosen:** a limit at each lender. Slabs lie unevenly, so each would have to allow the whole limit, and a job could take that from every one of them.
- **Test:** `a_job_ends_if_its_keys_are_used_far_beyond_its_quota`.
- **What is left:** the slack; the 30 s; and room that is only promised, or in copies that are never completed, which the lenders do not report by size.

## Attempts to break it

- **A change of user by `syscall(SYS_setresuid)` is unseen too,** not only one by a bare instruction. That child received both the device and its own userfaultfd.
  Mended: `syscall` now watches the three calls as the wrappers do. The new case of `…gets_no_userfaultfd_of_the_jobs` printed `device 1, own 1` before.
  A bare instruction is still unseen, which changes no result. Stopping it in the filter was weighed and not built: glibc repeats these calls in every thread, the runtime's own included,
  from instructions that take their number from memory. The filter cannot tell those from a bare one, and a stopped thread of ours might be the one that has to answer.
- Where no code can be changed, such a child's `fork` kills it, with two messages. The second names the wrong cause.
- Python pools and executors whose workers become `nobody` gave the stock answers, also with `subprocess`. In such a worker `os.fork` and `preexec_fn` raise `PermissionError`, with Farside's message.
- No false end for the quota: 102 steps of 96 MiB under `--reserve 128MiB`, in two jobs of 100 s, while six lenders were paused in turn for 2 or 8 s and repairs ran. Partitions were not tried.

## A change of user by a bare instruction

- **Fix:** the filter stops `setuid`, `setreuid` and `setresuid` unless they come from the C library, and the gatekeeper hands a small child's back to the runtime's code. A child that cannot be traced gets `EPERM` and a message.
- **The wrong guess above** was that the filter cannot tell glibc's repetitions from a bare call. Only two instructions of glibc 2.36 load their number from memory, and both are those repetitions. Their offsets are spared like any wrapper's.
  If another release loads it otherwise, its calls are stopped for nothing and then proceed.
- **Not chosen:** to have the guardian check the sender's user at each message. That would guard the device and the job's end, but not the shared memory or the child's own userfaultfd, which only the child can give up.
- **Test:** the case `nobody-by-instruction` of `…gets_no_userfaultfd_of_the_jobs`.

## No instruction is spared

That left two ways to change the user unseen, each of which got both the device and the child's own userfaultfd: an instruction at one of glibc's three places in a page;
and two calls, of which the first changed the real user and the second the effective one. It also stopped every `seteuid` of a static program, which then failed with `EINTR` under a timer.

The filter now judges by the argument and not by the address: it stops a call that names a real user other than the job's, and a change of the real user is what counts. The search for glibc's repetitions is gone.
The gatekeeper lets the call proceed at once in a process with several threads, as the runtime's own repeat it. The runtime blocks signals around it, and a small child's wrappers go round the gate.

| Option, by reasoning | Verdict |
|---|---|
| Also stop all calls from the job's own addresses | It misses linked libraries under a hard limit on the stack |
| A small child drops `CAP_SETUID` but for the wrappers | A bare call would fail where it works today, and a program that ignores that would go on as root |
| A small child never has those powers | Its own userfaultfd would go to an asynchronous poll at every fork, for which each exit waits |

- **Tests:** two more cases of `…gets_no_userfaultfd_of_the_jobs`, and `no_timer_makes_a_change_of_user_fail…`.
- **The price:** a program without the runtime that really becomes another user can get `EINTR` from that one call, if a handler without `SA_RESTART` runs just then. If it has several threads, glibc then aborts it. That was so only for static ones, but for all their calls.
  Under a timer of 1 ms, 6 of 300 such calls failed in a dynamic program under `--children local`, and none before. We chose that loud fault over the silent one.
  It has no cure: the filter cannot tell a static program from an executable without PIE that has the runtime.
- **What is left:** the number in the call is all that the filter sees. So it misses a bare call that names the job's own number inside another user namespace; and i386's calls. Nor is a bare call watched in a child that has started a thread. SECURITY.md says so.
