# Julia hung once its heap had outgrown the budget

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** `pwrite` to `/proc/self/mem` failed with `EIO`, and Julia tried again for ever.
- **Cause:** the kernel waits for no userfault in that file. By reading, a write that succeeded could also be lost: a read-only page leaves by a copy, which such a write could follow.
- **Fix:** a job has [stand-ins](../../crates/runtime/src/system_calls/transfers.rs) for the functions that read, write and seek. An offset that is a far address makes them look at the descriptor.
  The cache then maps each page, and holds its line while the kernel copies. The gate stops raw `pread` and `pwrite` at such offsets.
- **Test:** `the_files_in_proc_know_of_evicted_pages` in `advice.rs`, and Julia 1.12.5 in `runtimes.rs`; both seen to fail without the fix.
- **Cost:** a test or two in each `read` and `write`, and one more system call in a `write` of up to three bytes. Not measured.
- **A bug of the fix:** the gate's new rule also stopped our own reads of protected pages, and `write_barrier` in `mappings.rs` hung. Those now pass the gate by.
- **Wrong turn:** the stand-ins were first exported. The runtime comes first in a link, so a program's own `write` in an archive was then left out. They now replace glibc's entries, in a job alone.
