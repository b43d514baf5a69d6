# A thread's first tuned loop changed `errno`

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f. It also failed seed 6 of the generated programs, by chance.
- **How it showed:** a new thread cleared `errno`, ran a loop without calls, and found `EAGAIN`.
- **Cause:** the loop's first look at a lazy thread-local recorded its destructor. That allocates, and the wait for the allocator's mutex set `errno`. Three guards led into the runtime, and the one that the allocator used kept neither `errno` nor the floating-point flags. `farside_exchange`, the registration of twins and the profiler lacked the same.
- **Fix:** the move to the runtime's stack keeps both, so every way in does, and the other guards are deleted. `SpinWait`, the one wait outside it, keeps them too. The quick paths no longer start that thread-local.
- **Test:** `a_threads_first_loop_keeps_errno` in `tests/e2e/tests/tuning/observed_library_calls.rs`. `work_leaves_no_trace_in_errno_or_the_flags` in `critical` holds the guard itself.
- **Cost:** a few instructions in each of the runtime's own allocations, and in each exchange through sectors.
