# A worker's start crashed it, or ended the job

**Status:** mended, before any release.

- **How it showed:** with jemalloc linked in, a forked child died of `SIGSEGV` if one thread called `dlopen` or `pthread_create` as another outgrew 8 MiB.
  The job ended with status 78 if that thread called `exec`, if the child had called `unshare(CLONE_NEWPID)`, or if it had few descriptors left.
- **Cause:** a runtime's start was written for a process with one thread. It borrows the dynamic linker's `calloc`, whose blocks another thread then gave to jemalloc's `free`. It also holds low descriptors for a moment, and rewrites handlers.
  And the kernel refuses new threads during an `exec`, and after that `unshare`.
- **Fix:** a child starts its runtime only while it has one thread, and so at its first `pthread_create` at the latest. That costs a small child with threads about as much as a new program's start.
  It also gives far memory to one whose main thread never allocates. A child that can have no threads, or too few descriptors, stays local.
- **Tests:** `a_worker_starts_its_runtime_before_its_first_thread` and `a_forked_child_that_cannot_start_a_runtime_stays_local` in `trees.rs`. Their programs were seen to fail without the fix.
