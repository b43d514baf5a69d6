# Under a tracer, a step's bare mapping stayed local

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a step under `strace` mapped 250 MiB by a bare instruction, and all of it was resident under a budget of 128 MiB.
- **Cause:** a dormant step's bare calls are handed back by `ptrace`, and a process can have only one tracer.
- **Fix:** a step that begins under a tracer starts its runtime at once, as every step used to.
- **Test:** `a_step_under_a_debugger_gets_far_memory_by_a_bare_instruction` in `tests/e2e/tests/processes/dormant_steps.rs`; seen to fail without the fix.
- **Cost:** each step reads its `status` once more.
- **What is left:** a tracer that attaches later, and a machine that forbids `ptrace`.
