# After `chroot` and `pthread_exit` on the main thread, a job never ended

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** it was a suspicion, which the test below confirmed.
- **Cause:** the runtime counted the threads by opening `/proc`. The rule: what the runtime needs from the file system, it opens at the start.
- **Fix:** `/proc/self/stat` is opened at the start and kept. It is no folder, so it is no way out of the new root.
- **Test:** `process.rs`: `changing_root_and_ending_by_threads`, which needs root to show it; seen to fail without the fix.
- **Cost:** one descriptor.
- **Attempts to break it:** a second engineer added `setuid`, `closefrom`, a lower limit on open files, a hostile thread name, a `fork` by the last thread,
  and bare exits. **Found, and mended:** the kernel's thread for an io_uring counted as the program's, so the job never ended. The C library's count
  is now asked too (`ending_by_threads_beside_a_ring`). A main thread that ended by the system call `exit` [went unnoticed](rehearse-passes-a-killed-child.md).
  A tester's notes: only `pthread_exit` of the main thread after 150 children under a limit of 300; the job ended as the stock run does. No `chroot` or io_uring was
  tried.
