# A job that the cache could not keep going ended with status 71

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** generated code closed the runtime's descriptors. The job ended with a message, but with a status that no document names. Its test accepted any end.
- **Cause:** the cache had a status of its own for calls that the kernel refuses. The rule: Farside ends a job with 69 or 78.
- **Fix:** it is 78. A search of the runtime's crates found no other such status.
- **Test:** `a_job_whose_descriptors_are_closed_unseen_says_so_and_reads_no_zeros` in `tests/e2e/tests/processes/process.rs`; the old code ends that case with 71.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: closing the runtime's descriptors behind its back gave no wrong data, but most runs ended in a panic with status 134, not
  78.
