# A forked worker's io_uring sent other parts of its heap

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a forked child made a ring, then grew a far heap, and sent a buffer by `IORING_OP_SEND_ZC`. The peer got another block's bytes. `IORING_OP_MADVISE` succeeded and discarded nothing.
- **Cause:** a cache learnt of rings only from calls that came after its start. A small child's ring was neither restricted nor remembered, so the worker's cache reused frames that the socket still held.
  An inherited ring, and a vhost device that the child already owned, were missed likewise.
- **Fix:** a forked child's `io_uring_setup` is restricted like the first process's. A new worker [asks the kernel](../../crates/runtime/src/job/rings.rs) which rings and devices it has, however it got them.
  If one ring is unrestricted, its heap stays local, with a message. Its syncs still save that heap.
- **What was tried:** a flag that survives the fork would miss liburing, whose bare instructions a small forked child does not see. Linux 7.0 documents `IORING_REGISTER_BPF_FILTER`,
  which would restrict a living ring; on our 7.3 every form that we tried gave `EINVAL`.
- **Sought elsewhere:** we read each other branch that a small forked child skips. It could unregister its inherited memory from its parent's userfaultfd, before Linux 6.17; that is now refused. Its zero-copy sends, direct I/O and robust
  mutexes concern only pages that stay its own.
- **Test:** the three tests of rings in `tests/e2e/tests/processes/workers.rs`; seen to fail without the fix.
- **Cost:** a forked child that makes a ring by liburing while it is small now stays local, beyond the budget.
