# A program with a sanitizer crashed or hung, and was not refused

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** under `farside run`, `SIGSEGV` with ThreadSanitizer or LeakSanitizer, a hang with GCC's, and failures later on with others. Built by
  `farside-cc`, a program with ThreadSanitizer crashed outside any job too.
- **Cause:** the runtime starts before the sanitizer, called its stand-ins too early, and knew it only by addresses that it had yet to take.
- **Fix:** the runtime [looks for a sanitizer first](../../crates/runtime/src/c_library/sanitizers.rs), and ends a job with status 78. Outside a job it starts ThreadSanitizer.
  One that GCC links statically exports nothing, and is found by the names of its options in the executable's constants, before the `exec`.
- **Test:** `a_program_with_a_sanitizer_runs_locally_and_is_refused_as_a_job` in `tests/e2e/tests/supervision/run.rs`; seen to fail without the fix.
- **Cost:** a job with clang's AddressSanitizer, which could get as far as its exit, is refused too.
- **A second fix:** the first looked at the symbols, and so missed a stripped program. The test has those too.
- **Attempts to break it:** by its author, who ran nine of clang's and four of GCC's, shared, static and preloaded.
  A tester's notes: Eight builds with AddressSanitizer, LeakSanitizer or ThreadSanitizer were refused with status 78, and none of 19 others was wrongly refused: UBSan,
  SafeStack, Scudo, libFuzzer, XRay, coverage, weak references to a sanitizer, a `.preinit_array`. It held; `-fmemory-profile` and cross-library CFI still fail at their
  start with status 1, as before.
