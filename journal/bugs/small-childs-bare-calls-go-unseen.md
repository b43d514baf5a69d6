# A small forked child's bare calls went unseen

**Status:** mended, but for a bare `mremap` of far memory in a child that has blocked the signal by a bare instruction.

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
