# A small forked child's bare calls went unseen

**Status:** mended. In a child that cannot be traced, a bare `mremap` that grows or moves far memory fails.

- **Found by:** reading, and tests from outside.
- **How it showed:** a sync returned 0 without what the child had mapped by a bare instruction. Its bare `mremap` of far memory failed, or ended the job. After a bare `io_uring_setup`, as liburing makes, its whole heap stayed local. And any `mremap` failed after `chroot`.
- **Cause:** such a child has no thread of ours to decide a stopped call, and the gatekeeper cannot learn a call's result. Only `/proc` says how inherited pages are protected.
- **Fix:** the gatekeeper hands the call back. It sends the caller the C library's own signal and restarts the call, which the handler then makes as `syscall` would. It also opens a process's own `maps` for it.
- **Test:** `syncs.rs`: `a_small_forked_child_saves_what_it_has_mapped_by_a_bare_instruction`. `workers.rs`: `a_small_child_remaps…`, and `a_ring_from_a_bare_instruction…`, which now demands far memory too.
- **Cost:** each such call reads two files of `/proc`.

**Not chosen:** having a sync copy every anonymous mapping that `/proc` lists. The runtime's own cannot be told from the program's, and they hold its keys.

## Where no signal can be sent

- **How it showed:** a sync still missed the mapping after `_Fork` or `clone`, or if the signal was blocked. After `_Fork` a bare `mremap` failed. And on a nearly full stack the signal's frame overwrote what lay below.
- **Fix:** the handler is set at the job's start, so every kind of fork passes it on.
  No `mmap` is handed back any more. The gatekeeper [notes which addresses were free](../../crates/gate/src/unseen.rs) at such a call, and before a sync or a fork the child asks what lies there now. If the gatekeeper could not look, the sync fails.
- **Not chosen:** reading the caller's stack pointer from outside. A fiber's stack may be a local array of the main one. An alternate stack of ours was tried, and [undone](childs-timer-overruns-its-stack.md#a-second-attempt-which-was-undone).
- **Test:** `syncs.rs`: `so_does_a_child_to_which_no_call_can_be_handed_back…`. `pools.rs`: `a_small_childs_bare_mmap_needs_no_room_on_its_stack`. The `_Fork` case of `a_small_child_remaps…`.
- **Cost:** a small child's bare `mmap` stays local, which is an open bug, and its forks make one more stopped call. Its bare `io_uring_setup`, and its bare `mremap` or `mlock` of far memory, still need room for a signal.

## An attempt without the signal

The overrun is real: a bare `io_uring_setup`, `mremap` or `mlock` overwrote about 3,500 bytes below a full stack. Handing those calls back by `ptrace` ended that, and made a bare `mmap` far again,
but a traced child's bare `mremap` then failed or ended the job. It passed the tests of children, had no full run of the others, and is not merged.

## Handing back by `ptrace`

- **How it showed:** a bare `mlock` on a stack with 1 KiB left changed 2,597 bytes of the table below it, with status 0.
- **Fix:** the signal is gone. A thread of the gatekeeper's [seizes the caller](../../crates/gate/src/handing_back.rs), keeps its registers and its mask as a debugger would, has it map a stack, runs the runtime's code there, and puts everything back.
  The kernel saves and restores all state, and no byte of the program's stack is touched. The tracer sets the mask too, so a child that has blocked every signal is now served, where it used to end the job.
- **A child that cannot be traced** has another tracer, or is not dumpable in a job without `CAP_SYS_PTRACE`. Its `mlock` and `io_uring_setup` proceed, and it then stays local, as before under a blocked signal.
  Its `mremap` fails with `ENOMEM` and a message. A move used to be let through, and ended the job: that is what had sunk the first attempt.
- **Yama** lets only ancestors trace, and its exception is not inherited. So each new child names the gatekeeper by `PR_SET_PTRACER`, unless a filter would kill it for that. The kernel at hand had no Yama, so this is by reading.
- **Options,** all but the last weighed on paper:

  | Option | Why not |
  |---|---|
  | Always fail with an `errno` | It breaks liburing's and rustix's users in every forked worker |
  | Save what lies below the stack, and put it back after the signal | It needs the same right as `ptrace`, and still meets guard pages |
  | Move only the stack pointer by `ptrace`, and let the signal save the rest | glibc's handler has `SA_ONSTACK`. A thread that was on its alternate stack would seem to have left it, and the frame would overwrite that |
  | Jump to a stub that saves the registers itself, and detach at once | The stub has to unblock signals and restore its last registers in one step, which takes a forged signal frame |
  | Stay attached for the whole call | Chosen. No state is kept in the child |

- **Test:** `pools.rs`: `a_small_childs_bare_calls_on_far_memory_change_neither_its_stack_nor_its_registers` and `a_traced_childs_bare_mremap…`. Before the fix their program had 2,177 wrong bytes, 2,183 when traced, and ended with 78 when it had blocked its signals.
- **Cost:** a thread for each such call, and two stops for each system call that it takes. Not timed. Each fork makes one more `prctl`.

## Attempts to break it

- 300 children that looped over a bare `mremap` and `mlock` were killed, terminated, stopped or signalled at random moments. Every status and byte was right, and none ran while stopped.
- Under `strace -f`, inside or outside the job, `mremap` was refused with its message, and nothing was wrong.
- With gdb as the job's first process, and `follow-fork-mode child`, the run did not end within 25 s on a busy machine. The cause was not sought.
