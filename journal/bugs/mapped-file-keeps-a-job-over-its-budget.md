# A mapped file kept a job over its budget

**Status:** mended.

- **How it showed:** a job that had read a mapped file stayed at 343 MiB in a budget of 128.
- **Cause:** files were paged out only while the heap was being evicted, and this job's heap was idle.
- **Fix:** they also go whenever they leave the heap less than its least room. The janitor tries again for as long as a try changes their size, since the program may be reading on.
- **Test:** `a_file_that_does_not_fit_goes_although_the_heap_is_idle` in `crates/cache/tests/mapped_files.rs`; seen to fail without the fix.

The kernel maps a file that is in its cache faster than the janitor's 5 ms can follow, so the *peak* can still exceed the budget. Nor does it page out a file that another process has mapped, or that the user neither owns nor may write to.
