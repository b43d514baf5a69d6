# A small forked child's bare calls went unseen

**Status:** mended in part. A call is still unseen in the child of `_Fork` or `clone`, in one that has blocked that signal by a bare instruction, or in one whose `/proc` the gatekeeper may not read.

- **Found by:** reading, and tests from outside.
- **How it showed:** a sync returned 0 without what the child had mapped by a bare instruction. Its bare `mremap` of far memory failed, or ended the job. After a bare `io_uring_setup`, as liburing makes, its whole heap stayed local. And any `mremap` failed after `chroot`.
- **Cause:** such a child has no thread of ours to decide a stopped call, and the gatekeeper cannot learn a call's result. Only `/proc` says how inherited pages are protected.
- **Fix:** the gatekeeper hands the call back. It sends the caller the C library's own signal and restarts the call, which the handler then makes as `syscall` would. It also opens a process's own `maps` for it.
- **Test:** `syncs.rs`: `a_small_forked_child_saves_what_it_has_mapped_by_a_bare_instruction`. `workers.rs`: `a_small_child_remaps…`, and `a_ring_from_a_bare_instruction…`, which now demands far memory too.
- **Cost:** each such call reads two files of `/proc`, and needs room for a signal on the caller's stack.

**Not chosen:** having a sync copy every anonymous mapping that `/proc` lists. The runtime's own cannot be told from the program's, and they hold its keys.
