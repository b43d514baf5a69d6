# Large thread-local variables crashed a job

**Status:** mended.

- **Found by:** a test of steps from outside.
- **How it showed:** with 500 KiB of them, as in OpenMP's `threadprivate` arrays, a job died of `SIGSEGV` once it paged.
- **Cause:** glibc takes them out of every thread's stack, and ours have fixed sizes.
- **Fix:** each thread of ours gets that much more.
- **Test:** `steps.rs`, `large_thread_local_variables_leave_our_threads_their_stacks`.
- **Cost:** each of our threads still has its own copy of them, in local memory.
