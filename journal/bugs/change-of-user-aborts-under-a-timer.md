# A local step with threads aborted if a timer fired while it changed its user

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3. It did not show at 902e5cdf.
- **How it showed:** under a timer of 1 ms without `SA_RESTART`, 9 of 3,000 calls of `setresuid` failed. With a second thread glibc aborted, in every run.
- **Cause:** since c24b8063 the filter stopped every change to another real user, so that [a small forked child would give up its rights](another-users-child-ends-the-job.md). A stopped call can be interrupted.
- **Fix,** in three parts:
  - The filter stops the call only where no local program has its C library: in a job's own libraries, its generated code, and position-independent executables.
  - That leaves an executable without PIE, and linked libraries under a hard limit on the stack. If those have an instruction that [may change the user](../../crates/gate/src/instructions.rs), and the process has `CAP_SETUID`,
    each forked child puts its userfaultfd out of reach at once.
  - The guardian compares the kernel's word on each message's sender with the user that the child was born as. So it lends no device to a child that has changed, and takes no order to end the job from it, however the change was made.
    That now also holds for a 32-bit call, and inside a user namespace. A worker says that it has grown before it can change.
- **Tests:** `no_timer_makes_a_local_steps_change_of_user_fail`, for four kinds of executable; seen to fail without the fix. `a_forked_child_without_pie_that_has_become_another_user…` guards what the watching did, and passes before and after.
- **Cost:** a process with `CAP_SETUID` reads the code of an executable without PIE once, at its first fork of an evicted heap. Only if that has such an instruction do its children's exits wait for the kernel's asynchronous I/O. Neither was timed.
- **What is left:** a child that changes its user by such an instruction keeps the memory that the job's processes share, and could end the job by writing there, as a step that has changed its user can. The watching had closed that.

## Options

| Option | Verdict |
|---|---|
| Stop no such call, and put every child's userfaultfd out of reach if the job may change its user | Each exit and `exec` of a root job's forked child would wait for the kernel. And no bare call would give up the shared memory, where now only rare ones do not |
| Spare calls by their offset in a page | A static program has offsets of its own |
| Have a suspect child let go of the shared memory at its birth | It could then not end the job when it has to, although it had changed nothing |
| **Stop by address, and let the kernel tell the guardian** | Built |
