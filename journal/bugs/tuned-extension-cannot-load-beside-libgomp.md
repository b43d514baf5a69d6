# Outside a job, a tuned library and libgomp could not both be opened

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `dlopen` said "cannot allocate memory in static TLS block".
- **Cause:** the library brought in the runtime, whose thread-locals nearly fill glibc's spare room.
- **Fix:** a tuned library no longer brings the runtime in. [Nor does one that calls `farside_sync`](library-that-syncs-cannot-load-outside-a-job.md).
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `a_tuned_library_brings_no_runtime_and_no_static_thread_locals`; seen to fail without
  the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer opened tuned libraries from Python before and after libgomp, also ones that use libomp. All loaded,
  except [one that calls `farside_sync`](library-that-syncs-cannot-load-outside-a-job.md).
