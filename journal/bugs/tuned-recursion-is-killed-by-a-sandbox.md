# Outside a job, a filter that kills at `prlimit64` ends a tuned recursion

**Status:** open.

- **Found by:** a tester of [the fix](lowered-stack-limit-overflows-when-tuned.md) that caused it.
- **How it showed:** a tuned program with such a seccomp filter died of `SIGSYS`.
- **Cause:** the main thread asks for its limit as its stack deepens. A job refuses such a filter with a message, but outside one nothing looks. The overflow that this mends needs nothing so rare, so the fix stays. Standing in for `setrlimit` is left to try.
- **Test:** `tests/bugs/tuned-recursion-is-killed-by-a-sandbox`, expected to fail.
