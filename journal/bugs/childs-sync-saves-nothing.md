# A child's sync returned 0 for heap that no lender held

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a script's step wrote 4 MiB, all lenders were killed, and its sync returned 0. A forked worker's sync returned 0 while the heap that it had
  inherited still awaited a repair; a second loss then ended the job. By reading, no sync saved what a worker had written over inherited pages, or any process's
  large mapping with `MAP_STACK` or `MAP_32BIT`.
- **Cause:** a sync looked only at the caller's own cache and pool, and returned 0 in a process that had not woken. The rule: a sync that returns 0 has saved all the heap that its caller can read.
- **Fix:** a sync wakes its caller, and makes a forked child a worker. Then it saves three more things.
  - *Local heap.* The runtime [lists](../../crates/runtime/src/job/local_ranges.rs) what the C library and the kernel give the program: a small child's blocks, mappings and break,
    what it moves by `mremap`, and large private mappings that cannot be far. A sync [copies](../../crates/cache/src/services/sync/scattered_copy.rs) their changed pieces, as it does the pool's.
  - *Inherited pages.* Every anonymous page at an ancestor's addresses is copied likewise. The page tables tell those from the window's, so no write can be missed.
  - *The snapshot.* Each ancestor sends its parked lines, copies the pages that it keeps locally for children, and awaits its repairs and a roll call.

  Under `--children local` a forked child joins the job only for its syncs. A child that cannot join fails with `ENOTSUP`. One without a runtime learns from the gatekeeper that it is in a job.
- **What was weighed:** a whole sync in each ancestor is less code, but would evict the parent's dirty lines at every worker's sync, and still miss the pages that a child inherited and the parent has changed since.
  Copying all private memory needs no list, but would send stacks, and the runtime's keys. A child's first blocks cannot come from the pool, as a small forked child has no heap.
  Returning 0 in a child that was *told* to be local would break no script, but is the same false answer.
- **Test:** `tests/e2e/tests/durability/syncs.rs` looks for every page on two lenders, in their own memory. Seen to fail without the fix.
- **Cost:** a small step's `malloc` and `free` took 72-76 ns together, against 47-67 before, in three runs each on a busy machine. A forked child's first sync starts its runtime. Each sync hashes the caller's local heap. A child that wakes reserves room for its first blocks, up to 10 MiB; a worker that syncs also
  takes room for the pages that it has inherited, and fails with `ENOMEM` if there is none. A forked child's first `sbrk` now wakes it, as a step's does.
- **What is left:** a copy ends with the process that made it. So what a parent leaves a child at its exit is only local until that child's next sync; no lender's loss can touch it.
  A forked child that has not woken does not see its own bare `mmap`.
