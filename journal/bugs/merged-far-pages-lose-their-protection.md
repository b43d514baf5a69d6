# The kernel's merging of equal pages could make the cache drop a write

**Status:** mended.

- **Found by:** a comparison of the code with Linux's history, at 902e5cdf.
- **How it showed:** under systemd's `MemoryKSM=yes`, `smaps` gave the far heap the flag `mg`. The loss itself was never run, as `ksmd` is a setting of the whole machine.
- **Cause:** before Linux's commit 990d6c2194a9, of late 2026, a page that KSM merges loses userfaultfd's write protection, so the next store raises no fault.
  A whole line has its fingerprint. A split line's clean pages rest on that protection alone, and are dropped unread.
- **The ways in:** the switch `PR_SET_MEMORY_MERGE`, whether inherited, set by the program, or set by the child of its `vfork`, which shares its memory; and `MADV_MERGEABLE`
  on lines that a forked worker adopts later. All four gave a mergeable, write-protected mapping. That advice on a process's own far memory was already ignored.
- **Fix:** `farside run` turns the switch off, and [the gate's filter](../../crates/gate/src/filter.rs) itself answers that `prctl` with 0. So no process behind the gate has it.
  A line gets `MADV_UNMERGEABLE` as it is adopted, before it is write-protected.
- **Test:** `the_kernel_may_never_merge_write_protected_far_pages` in `advice.rs`. Each of its four ways was seen to fail without the fix.
- **Cost:** a job's local memory is not merged either, unless the program gives it `MADV_MERGEABLE`. `PR_GET_MEMORY_MERGE` says 0.

| Not taken | Why |
|---|---|
| `MADV_UNMERGEABLE` on the far range, and again after the program's `prctl` | `ksmd` could merge a page between the two calls, and unmerging does not bring the protection back. By reading, even a `prctl` that turns the switch off marks every mapping again if a signal interrupts it |
| Answering the call in the runtime | It does not get the calls of a `vfork`'s child, and a stopped call can fail with `EINTR` |
| Failing the call, as a kernel without KSM does | A launcher that checks the result would stop working, for the sake of a mere hint |
| A fingerprint for each clean page | Every fetch and eviction would pay for it |
