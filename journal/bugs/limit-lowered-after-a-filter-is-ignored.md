# Outside a job, a limit that was lowered after a seccomp filter was ignored

**Status:** mended.

- **Found by:** a tester of [the fix](tuned-recursion-is-killed-by-a-sandbox.md) that caused it.
- **How it showed:** under 2,000 MiB of address space, a tuned program started 9 threads of 40, and `malloc` failed.
- **Cause:** limits are not read again after a filter, so stacks were enlarged as if there were none.
- **Fix:** the runtime notes the lowest such limit that the program sets.
- **Test:** `threads_fit_a_limit_that_is_lowered_in_a_sandbox` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** after a filter, a limit that is raised again, or is set for a child, still keeps stacks smaller. One that another process or a bare instruction sets is not seen.
- **Attempts to break it:** a tester's notes: Read, and the finder's script passes.
