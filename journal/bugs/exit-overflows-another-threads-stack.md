# An exit killed the job if another thread's stack was nearly full

**Status:** mended.

- **How it showed:** a successful job ended with status 139 if a thread ran a fiber with under 3 KiB of stack left.
- **Found by:** an attack on [an earlier fix](threads-run-on-after-exit.md).
- **Cause:** every exit sent each thread a signal, whose frame did not fit.
- **Fix:** threads are halted only while an exit has to wait, and not if the program [may have a small stack](../../crates/runtime/src/c_library/small_stacks.rs): it has made a thread or a context of 128 KiB or less, or has protected so few pages. Nor if the last 32 KiB of a larger stack have been touched.
- **Test:** `forks.rs`: `an_exit_overflows_no_other_threads_stack`; seen to fail without the fix.
- **Cost:** in those cases threads run on until the process ends. A large stack shows as one only by `/proc` and by a guard that is a mapping of its own.
- **Attempts to break it:** a tester's notes: checked that the signs of small stacks do not switch halting off for Rust's threads, Python (with ctypes, with ssl), libomp,
  libgomp or three allocators; held. One `mprotect` of a page does, as the page admits. No full stack was tried.
  A tester's notes: the new look for full stacks switched halting off in none of those programs; no further full stack was tried.
