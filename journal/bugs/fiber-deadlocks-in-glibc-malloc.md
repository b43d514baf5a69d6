# A fiber on a far stack faulted inside glibc's `malloc`, whose lock the fault's handler needed

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the job stopped for good, with `MALLOC_ARENA_MAX` set.
- **Cause:** local blocks came from glibc, on the program's stack. The rule: no lock that a fault needs is held where the thread
  can fault.
- **Fix:** once started, a job does not use glibc's allocator. [Its own](../../crates/runtime/src/state/local_heap.rs) is locked only on the
  runtime's stack, and `fork` takes none of its locks.
- **Test:** `allocators.rs`: `a_job_leaves_the_allocator_of_glibc_alone`, which checks the rule, as the hang depends on timing;
  seen to fail without the fix.
- **Cost:** see [mimalloc](mimalloc-program-deadlocks.md).
- **Attempts to break it:** A second engineer ran four threads of fibers on far stacks, under eviction and `MALLOC_ARENA_MAX=1`, which called `malloc`, `fopen`,
  `dlopen`, `pthread_create` and `asprintf`. Found nothing.
