# A stock program that was linked to a tuned library aborted outside a job

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** it ended with "glibc defines it" before `main`.
- **Cause:** the library brought the runtime in after glibc, where `RTLD_NEXT` finds nothing. The rule: a tuned library works
  wherever the untuned one does.
- **Fix:** a tuned library refers to the runtime only weakly, and runs its original code without it
  (`crates/pass/src/rewrite/standalone.rs`). For a library that does need the runtime, as it calls `farside_sync`, the runtime now
  also finds glibc's functions before itself.
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `a_program_that_is_linked_to_a_tuned_library_runs_without_a_job` and
  `a_program_runs_although_only_its_library_needs_the_runtime`; seen to fail without the fix.
- **Cost:** a test for null before each of a library's calls to the runtime. Not measured.
- **Attempts to break it:** a second engineer ran tuned C and Rust libraries in stock programs, outside a job. [zlib
  crashed](tuned-library-crashes-outside-a-job.md), and [a library with debug information could not be
  tuned](tune-fails-on-library-with-debug-information.md). Both are mended.
