# A job that had exited was killed by its own `alarm`

**Status:** mended where the other threads are halted. Where they run on, the fix below [gave a wrong answer](thread-outlives-its-fatal-signal.md), and was taken back.

- **How it showed:** status 142, and a killed child, if the alarm was due while the exit waited for that child.
- **Found by:** an attack on [an earlier fix](threads-run-on-after-exit.md).
- **Cause:** the program's timers ran on, and their signals kept their default action.
- **Fix:** an exit [blocks](../../crates/runtime/src/threads/halting.rs) the signals that a program sends itself or gets from children, and ignores those without a handler if there are other threads. One that has to wait also disarms the POSIX timers that `/proc` lists, as they may send `SIGTERM`. Deleting them, as it did at first, made the calls of threads that ran on fail.
- **Test:** `forks.rs`: `an_exit_is_not_cut_short_by_the_programs_alarm`; seen to fail without the fix.
- **Cost:** none. `SIGTERM`, `SIGINT`, `SIGHUP` and `SIGQUIT` still end a job that waits, as an operator needs them.
- **Attempts to break it:** a tester's notes: a child's SIGUSR1, alarms with handlers and sigwait, ITIMER_PROF, one-shot handlers, and POSIX timers (by thread and by
  SIGRTMAX) during the wait for a child held. The job was killed by its own timer if that sent SIGTERM, which has since been mended, and still is if threads are not halted (a guard page) and a handler
  raises the signal again.
  A tester's notes: deleting the timers broke threads that still ran: their `timer_settime` failed, and a job that had returned 0 aborted, beside a child or with lenders
  paused. A timer that starts threads, and a filter that kills at `timer_delete`, held.
  A tester's notes: The disarming of timers was read, and the script whose threads keep using their timers passes.
