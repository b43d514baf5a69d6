# A large `qsort` zeroed write-protected pages

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a quarter of a program's copy-on-write snapshots held zeros that nobody had written.
- **Cause:** the same discard ignored the protection, so the fault came after the old bytes had gone.
- **Fix:** the stand-in is [deleted](../no-stand-ins-for-sorts.md).
- **Test:** `qsort_changes_no_protected_page_before_its_fault` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** see that page.
