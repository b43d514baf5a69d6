# A background thread gave the runtime its priority

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a step's thread at nice 19 made the allocation that passed 8 MiB. On a busy machine the main thread's pass over 200 MiB then took 47 s, in place of 1 s.
- **Cause:** threads inherit the policy and the nice value of whoever starts them.
- **Fix:** a step with several threads starts [before it changes a priority](../../crates/runtime/src/system_calls/priorities.rs). To take the priority back for the start, as is done for the processors, would need `CAP_SYS_NICE`.
- **Test:** `a_background_thread_does_not_give_our_threads_its_priority` in `tests/e2e/tests/processes/dormant_steps.rs`, in five ways; seen to fail without the fix.
- **Cost:** such a step is no longer dormant. `nice make` stays so, which a test checks.
- **What is left:** a change by a bare instruction or by another process, and a thread that is created with a real-time policy.
