# During an exit, a thread outlived its fatal signal and went on to commit

**Status:** mended.

- **Found by:** the second reader of [the argument](../what-counts-as-a-wrong-answer.md) that threads which run on after an exit are no wrong answer.
- **How it showed:** while an exit waited for a child, a thread with a small stack called `raise(SIGUSR1)`, wrote to a broken pipe or slept past its `alarm`. It then printed its result, and the job ended with 0.
  The stock program never prints that, however long its exiting thread is delayed.
- **Cause:** [an earlier fix](signal-kills-a-job-that-has-exited.md) had every exit ignore those signals and disarm timers, whether or not it could halt the threads. An exit without room for its child likewise closed pipes
  beneath running threads. The rule: to a thread that runs on, an exit is merely slow.
- **Fix:** no signal's action is changed any more. The exit [blocks signals, disarms timers and closes pipes](../../crates/runtime/src/threads/halting.rs) only once it has halted the other threads, or if there are none.
- **Test:** `a_thread_that_runs_on_during_an_exit_outlives_no_fatal_signal` and `but_its_pipe_stays_open_while_a_thread…` in `tests/e2e/tests/processes/forks.rs`; both seen to fail without the fix.
- **Cost:** where threads run on, the job's own alarm can kill it while it waits, as it would a stock program whose exit is slow. Its status shows that, and its children are lost as after any kill.
  If there is no room for a child that waits for the end of its pipe, such a job ends with status 78.
- **Attempts to break it:** its author had named two windows by reading: a halt takes a moment to reach a thread, and ends after [a stall of 10 s](exit-hangs-on-a-halted-threads-allocator-lock.md).
  A tester made the second show. A thread went on, found its timer disarmed, and in another job wrote with success to a pipe whose reader had seen its end.
  - Timers are now disarmed only if there is no other thread. Otherwise the exiting thread blocks their signals, which no other thread can see.
    So while it waits, it also holds up an operator's `SIGTERM` if one of its timers sends that, and a timer's `SIGKILL` ends it.
  - Pipes are closed only once the halt has reached every thread, and a stall after that ends the job with status 78.
  - The tests are `a_thread_that_goes_on_finds_its_timer_armed` and `and_no_thread_goes_on_once_its_pipe_is_closed`. Both programs misbehaved without the fix.
  - The cost above is no wrong answer: a stock program with a small stack also ended with 142 when `strace` delayed its exit past its alarm.
- **A second reading** made both of the remaining doubts show. Each test was seen to fail without its fix.
  - *Pipes were closed without proof.* After `chroot`, `/proc` listed no thread, which counted as all. By reading, so did a failed read, and a thread that blocks the signal for itself.
    Now each thread counts itself in the handler, and that must match the C library's count of threads. Otherwise the pipes stay open. Test: `or_while_the_halt_has_not_reached_one`.
  - *`sleep(3600)` returned after the stall,* and its thread printed a result. That `setuid` does the same is no excuse in a program that never calls it.
    The handler now finishes the C library's sleeps by `restart_syscall`. A thread in any other call that would fail with `EINTR` stays halted, as if it were slow, and a second stall ends the job with status 78.
    Test: `a_thread_that_goes_on_does_not_wake_early`. The second stall has no test.
  - By reading, all 16 signals could be in handlers just as a thread left the runtime. Each thread now adds one.
  - Read and found sound: the order of `IS_FINAL` and `EXITING`, and the blocking of timers' signals.
- **What is left,** by reading: a handler cannot learn which call it interrupted. One that is no sleep would be taken for a sleep that has ended if its arguments began with 0, 0 and not 0,
  the kernel still kept the record of an earlier sleep that a stop had interrupted, and the exit stalled.
