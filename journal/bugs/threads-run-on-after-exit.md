# After one thread had exited, the others ran on, and could change the job's status

**Status:** mended.

- **How it showed:** a watchdog called `_exit(3)` while a forked child lived. The main thread went on to commit its result, and the job could end with 0.
- **Found by:** an attack on [an earlier fix](rehearse-passes-a-killed-child.md).
- **Cause:** an exit waits for children, statistics and lenders, and nothing stopped the other threads. The rule: the first exit is the end of the program.
- **Fix:** the first thread to exit or to call `exec` takes a lock. An exit that waits for children, or over 50 ms for a silent lender, then [halts the others](../../crates/runtime/src/threads/halting.rs) in a handler of glibc's signal for `setuid`,
  each once it is outside the runtime, and ends the process itself.
- **Test:** `forks.rs`: `no_thread_runs_on_while_an_exit_waits_for_a_child` and `…_for_a_lender`; seen to fail without the fix.
- **Cost:** each thread takes a signal at such an exit, and needs room for it on its stack.
- **What is left:** threads run on while an `exec` waits for children, since it may fail; to them it is merely slow.
- **Attempts to break it:** a tester's notes: about 200 exits while other threads were in pthread_create, dlopen, malloc, stdio, setegid, fork, system, exec, mmap and
  more, with and without a child and --stats, and 20 of a tuned program, held; so did libraries' exit handlers. Broken four ways: a hang on a halted thread's allocator
  lock (static jemalloc too), SIGSEGV on a nearly full stack, SIGSYS under a filter on `kill`'s arguments (these three are new), and an `alarm` that kills a job which has
  exited.
  A tester's notes: without a child, 48 exits beside 48 threads that read, wrote or made system calls on far memory, and 13 exits with a lender paused, gave no wrong
  value or status. But with a lender paused, threads run on for some tenths of a second, which has since been mended.
  A tester's notes: a watchdog's exit beside a child still halted Rust's and Python's threads (with numpy, ssl and ctypes), and those under jemalloc and tcmalloc; under
  mimalloc they run on, as before.

## Where no signal can be sent

- **How it showed:** beside one thread with a stack of 64 KiB, the main thread committed its result after the watchdog's exit. The reproducer had been deleted and the bug called a limit. It is put back.
- **Fix:** the job's agent [holds the threads as their tracer](../../crates/supervisor/src/agent/watch/holding.rs), which takes no room on their stacks and no call of the job's. An exit that waits over 50 ms for its statistics now halts them too.
- **Rejected by reasoning:** a stack for signals in each thread would move the program's `SA_ONSTACK` handlers. Opening guard pages for the signal's frame would open a collector's barriers too.
- **Test:** `no_thread_runs_on_during_an_exit_beside_a_small_stack` in `tests/e2e/tests/supervision/endings.rs`, with the reproducer's program; seen to fail without the fix.
- **Cost:** one more sleeping thread in the agent for each far process.
- **What was left:** they ran on if the agent was stopped, or might not trace the process.
- **Last fix:** an exit no longer [waits for children](../fork-guardian.md), and can do without its other waits. So it makes those only once the threads are halted, or the agent has said that it holds them.
  `an_exit_does_not_wait_beside_threads_that_nobody_can_halt` in `forks.rs` was seen to fail without that. Such an exit still takes up to a quarter of a second. A slow lender then hears of it from the agent, and `--stats` may lack the last source lines.
  That test then failed once on busy cores, while the exit awaited the agent's answer. The wait for the guardian is worth too little for that, and no longer asks the agent.
