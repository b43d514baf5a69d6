# Outside a job, a filter that kills at `prlimit64` ended a tuned recursion

**Status:** mended.

- **Found by:** a tester of [the fix](lowered-stack-limit-overflows-when-tuned.md) that caused it.
- **How it showed:** a tuned program with such a seccomp filter died of `SIGSYS`. So did one that started a thread.
- **Cause:** the runtime asks for limits as it enlarges stacks. A job refuses such a filter with a message, but outside one nothing looked.
- **Fix:** outside a job they are [read for the last time](../../crates/runtime/src/threads/stacks/limits.rs) when tuned code is loaded. The first fix did so before the first filter, and missed one that a bare `syscall` instruction installed.
- **Test:** `a_recursion_does_not_ask_for_its_limit_in_a_sandbox` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix. `a_recursion_does_not_ask_for_its_limit_under_a_filter_from_a_bare_instruction` is the former reproducer.
- **Cost:** in such a process a deep recursion on the main thread runs untuned. Outside a job a limit that another process lowers goes unseen, so threads' stacks there are only doubled, or grow to 2 MiB.
- **Attempts to break it:** a tester [lowered a limit afterwards](limit-lowered-after-a-filter-is-ignored.md).
