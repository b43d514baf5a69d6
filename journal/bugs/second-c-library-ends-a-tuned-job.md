# A handler that was set through a second C library, or a private name, had no stand-in

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a tuned job ended with status 78. A handler that was removed within a second went unnoticed, and could read old values.
- **Cause:** such calls reach neither our symbols nor the gate, which lets glibc's own instruction pass. The rule: every handler gets its stand-in before it takes effect.
- **Fix:** in the job's memory, [each copy of glibc jumps to us](../../crates/runtime/src/c_library/diversion.rs) from the one function that makes this call. The gate stops the dynamic
  linker's `mmap` of a later copy, so that is changed before it runs. Handlers that were set before the job started get a stand-in then.
- **Why not stop every `rt_sigaction`:** descendants inherit the filter, and it cannot tell them from the job. Their calls would [fail with `EINTR`](gated-calls-fail-with-eintr.md)
  now and then, which no shell expects. A filter that the job adds later is inherited too, and can have no listener. For the same reason a library's own
  instruction [could pass for glibc's](bare-sigaction-passes-for-glibcs.md).
- **Test:** `a_handler_may_be_set_by_any_route` in `tests/e2e/tests/tuning/exits.rs`; seen to fail without the fix.
- **Cost:** each program that a job starts waits once for the gatekeeper, and cannot start if that has been killed; not measured. `dlmopen` of a second
  copy can fail under a timer without `SA_RESTART`.
- **Attempts to break it:** a tester's notes: untuned only: 500 `dlmopen`s under a timer in the job and in a child, `dlmopen` under PR_SET_MDWE, 400 cancellations,
  `system` and `popen` with 30 handlers set, java, node, gdb and strace. All held.
