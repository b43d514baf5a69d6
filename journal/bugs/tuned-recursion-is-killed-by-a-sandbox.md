# Outside a job, a filter that kills at `prlimit64` ended a tuned recursion

**Status:** mended, unless the filter is installed by a bare `syscall` instruction.

- **Found by:** a tester of [the fix](lowered-stack-limit-overflows-when-tuned.md) that caused it.
- **How it showed:** a tuned program with such a seccomp filter died of `SIGSYS`. So did one that started a thread.
- **Cause:** the runtime asks for limits as it enlarges stacks. A job refuses such a filter with a message, but outside one nothing looked.
- **Fix:** outside a job they are [read for the last time](../../crates/runtime/src/stacks/limits.rs) before the first filter.
- **Test:** `a_recursion_does_not_ask_for_its_limit_in_a_sandbox` in `tests/e2e/tests/sameness.rs`; seen to fail without the fix. For the instruction, `tests/bugs/bare-filter-kills-a-tuned-recursion` is expected to fail.
- **Cost:** in such a process a deep recursion on the main thread runs untuned.
- **Attempts to break it:** a tester [lowered a limit afterwards](limit-lowered-after-a-filter-is-ignored.md).
