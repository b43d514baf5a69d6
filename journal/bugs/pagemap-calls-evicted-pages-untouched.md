# `/proc/self/pagemap` shows evicted pages as never touched

**Status:** mended, but for readers that have no runtime or that it cannot see.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** a program that zeroes only the pages that are present or swapped skipped most of 32,768, with status 0.
- **Cause:** an evicted page is a missing page of an anonymous mapping.
- **Fix:** [the stand-ins for reading](julia-hangs-once-its-heap-pages.md) mark every missing page of a line that holds bytes as swapped. `PAGEMAP_SCAN` fails, as on older kernels.
- **Not taken:** far memory's entries lie at offsets of 128 to 160 GiB, which real files have too. A rule in the gate would slow every descendant's reads there, and let them fail with `EINTR`.
  Linux reports userfaultfd's markers as swapped, but those keep their page tables, and no page can be moved onto one.
- **Test:** `the_files_in_proc_know_of_evicted_pages` in `advice.rs`, seen to fail without the fix; and [an expected failure](../../tests/bugs/outsider-misses-evicted-pages/run).
- **Raw calls, `fdopen`, and the job's other processes** were mended next, with more routes in the same test, seen to fail without the fix. The C library's `syscall` goes the way of the stand-ins.
  The gate stops a `pread` at those offsets if it is a job's own bare instruction, which spares the C library and all descendants. To another of the job's processes every missing far page shows as swapped.
  No filter can pick out a bare `read`, so the bare `lseek` before it fails, with a message.
- **Cost:** a bare `pread` or `lseek` between 128 and 160 GiB of any file takes tens of microseconds.
- **A bug of that fix,** found by a test from outside: under a timer those calls failed with `EINTR` on ordinary files. They are now [wound back](../../crates/runtime/src/interruptions.rs) if the code loads their number as a constant;
  [others can still fail](gated-calls-fail-with-eintr.md). The test is `no_timer_makes_a_bare_read_of_a_large_file_fail`, the finder's loop.
- **What is left, and given up:** a reader without the runtime; a read by `io_uring`, `splice` or a stream from `freopen`; a bare instruction in a small forked child or [where the gate is blind](../system-calls-by-bare-instructions.md#what-is-left); and a bare `read` after the C library's `lseek`.
  Those get the kernel's own answer, so only a marker in the page table could mend them. That was tried on Linux 7.3, with `UFFD_FEATURE_WP_UNPOPULATED`. A marker does show as swapped. But neither `UFFDIO_MOVE` nor `MADV_DONTNEED`
  leaves one behind, even for a write-protected page, so each evicted page would still pass for untouched for a moment. And a move onto a marker fails with `EEXIST`, so every fetch would be a copy, and every evicted line would keep its page table.
