# A job that had used up its mappings ended with status 78

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a program protected single pages until `vm.max_map_count` refused it more, and then read its heap. Its test accepted status 78; once it did not, 7 runs of 10 failed.
- **Cause:** the runtime's own allocator needed a new mapping for each large block, and for a moment whenever it grew. The rule: serving a fault needs nothing that the program can use up.
- **Fix:** a large block comes from the ordinary local heap if no mapping is to be had, and that heap grows only by moving the borders between its mappings.
- **Test:** `a_job_that_runs_out_of_mappings_goes_on` in `tests/e2e/tests/processes/process.rs`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a tester's notes: threads that first touch and allocate far memory after the mappings are used up still end the job with status 78, for want
  of a stack. The limits say so, but it is an open bug.
