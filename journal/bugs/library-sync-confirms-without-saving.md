# A library's sync returned 0 without saving

**Status:** mended; but where the runtime is out of sight, the sync fails.

- **Found by:** the project's own test, and a tester of [the fix](library-that-syncs-cannot-load-outside-a-job.md) that had caused it.
- **How it showed:** in a job, `farside_sync` from a shared library sent nothing. So it was for every library while a bad merge had dropped the runtime's entry; and after that under `dlmopen` or `-z nodynamic-undefined-weak`.
- **Cause:** not finding the runtime was taken to mean that there is no job.
- **Fix:** the entry is back. A library that cannot find it asks the kernel whether there is far memory, and if so fails with `ENOSYS`.
- **Test:** `a_library_that_syncs_does_so_in_a_job…` and `a_library_that_cannot_see_the_runtime_does_not_confirm_a_sync` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: libraries linked by lld and by GNU ld returned 0 under `dlopen`, and -1 under `dlmopen` in a job; outside a job they
  returned 0, also under AddressSanitizer. Under ThreadSanitizer the sync now fails outside a job, and `-nostdlib -z defs` no longer links
  ([library-sync-fails-under-thread-sanitizer](library-sync-fails-under-thread-sanitizer.md)).
