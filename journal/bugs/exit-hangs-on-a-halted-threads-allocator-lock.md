# An exit hung on the allocator's lock, which a halted thread held

**Status:** mended.

- **How it showed:** a program with its own `malloc`, or a static jemalloc, never ended if it exited beside allocating threads and a forked child.
- **Found by:** an attack on [an earlier fix](threads-run-on-after-exit.md).
- **Cause:** the wait for the child listed its threads by `opendir`, which calls the program's `malloc`. The rule: after the halt, nothing may wait for ever for a lock of the program's or the C library's.
- **Fix:** the threads are listed by system calls. Of the C library's other functions that the runtime imports, an exit can reach locks by starting a thread for a late child's files, by translating an error, and by waiting for a `fork` that is under way;
  and a program can replace any function. So halted threads [go on](../../crates/runtime/src/threads/halting.rs) once the exit has stalled for 10 s.
- **Test:** `forks.rs`: `an_exit_does_not_need_the_programs_allocator`, `an_exit_that_needs_a_halted_threads_lock_lets_it_go_on`; seen to fail without the fix.
- **Cost:** such a stall delays the exit by 10 s. A thread that waits in a call such as `select` [stays halted](thread-outlives-its-fatal-signal.md).
- **Attempts to break it:** a tester's notes: exits beside eight allocating threads and a forked child, with Farside's malloc and preloaded jemalloc, tcmalloc and
  mimalloc, and beside threads in `system`; held. The 10 s stall was not tried.
