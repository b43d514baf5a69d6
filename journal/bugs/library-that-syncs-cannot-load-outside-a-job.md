# A library that called `farside_sync` did not load outside a job

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** `dlopen` did not find the runtime; or, given the path, had no room for its thread-locals beside libgomp's.
- **Cause:** such a library was linked to the runtime. The rule: a library works in any program that could use its stock build.
- **Fix:** it gets a hidden `farside_sync`, which calls the runtime's if the process has one, and otherwise returns 0.
- **Test:** `a_library_that_syncs_does_so_in_a_job_and_needs_no_runtime_elsewhere` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a tester's notes: at 7513b4a no library's sync saved anything; with the runtime of 8550dc5 it did with -Bsymbolic, a version script, LTO, GNU
  ld, RTLD_DEEPBIND and after tuning, and all loaded outside a job. It still returns 0 without saving under `-z nodynamic-undefined-weak` or `dlmopen`
  ([library-sync-confirms-without-saving](library-sync-confirms-without-saving.md)).
