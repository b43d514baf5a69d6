# A library's sync failed under ThreadSanitizer, outside any job

**Status:** mended. Such a library needs the C library, for `errno`.

- **Found by:** a tester of [the fix](library-sync-confirms-without-saving.md) that had caused it.
- **How it showed:** it returned `ENOSYS`.
- **Cause:** the sanitizer reserves the far range's addresses.
- **Fix:** they do not count as far memory in a process that has the sanitizer.
- **Test:** `a_library_that_cannot_see_the_runtime…` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: libraries linked in three ways returned 0 under gcc's real ThreadSanitizer, without it, and in a job. It held.
