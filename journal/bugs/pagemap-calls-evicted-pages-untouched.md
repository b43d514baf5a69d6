# `/proc/self/pagemap` shows evicted pages as never touched

**Status:** mended, but for a reader that has no runtime, or that opens the file unseen.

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
- **A bug of that fix,** found by a test from outside: under a timer those calls failed with `EINTR` on ordinary files. They are now [wound back](../../crates/runtime/src/c_library/interruptions.rs) if the code loads their number as a constant;
  [others can still fail](gated-calls-fail-with-eintr.md). The test is `no_timer_makes_a_bare_read_of_a_large_file_fail`, the finder's loop.
- **Reads that the runtime cannot see** were next: by `io_uring`, `aio_read`, a stream from `freopen`, a bare `read` after the C library's `lseek`, and a bare `pread` in a small forked child. Each called all of 5,120 evicted pages untouched.
  They cannot be served, so they now fail with `EBADF`. An `open` of `pagemap` gives [an unreadable descriptor](../../crates/runtime/src/mappings/proc_files/unreadable.rs), and the stand-ins read the real file for it, at every offset.
  That also mends a read that began below far memory's entries and ran into them. The test is `a_read_of_pagemap_that_the_runtime_cannot_see_fails_or_is_right`; all five routes failed without the fix.

  | The descriptor could be | Outcome |
  |---|---|
  | `pagemap` with `O_PATH` | It has no position |
  | `pagemap` with access mode 3, which allows nothing | That needs the right to write, and the file's mode is 0400 |
  | The real one, left at an odd position, where the kernel refuses to read | A read with an offset of its own still gets through |
  | A write-only file from `memfd_create` | `fdopen` refuses it, and sandboxes forbid the call |
  | **The same process's `oom_score_adj`, with access mode 3** | Chosen. It takes any position, and names the process after a `dup`, `fork` or `exec`, so the runtime keeps no table |

  It costs each `open` a look at the end of its path. Once a process has opened `pagemap`, each of its reads and writes costs an `fstat`. The real file is opened for each read, which fails with `EACCES` once the process has given up that right.
- **What is left, and given up:** a reader without the runtime; and an unseen read of a descriptor that was also opened unseen: by a bare instruction, by `io_uring`, through a link of another name, or by a process outside the job.
  No filter can read a path. Making the job undumpable would refuse other users, but not root, and would take core dumps and debuggers away.
  Those get the kernel's own answer, so only a marker in the page table could mend them. That was tried on Linux 7.3, with `UFFD_FEATURE_WP_UNPOPULATED`. A marker does show as swapped. But neither `UFFDIO_MOVE` nor `MADV_DONTNEED`
  leaves one behind, even for a write-protected page, so each evicted page would still pass for untouched for a moment. And a move onto a marker fails with `EEXIST`, so every fetch would be a copy, and every evicted line would keep its page table.
- **Attempts to break it:** 8,192 evicted pages were read in 15 ways, and none called a page untouched. At 902e5cdf six of those ways called all of them so.
  After `chroot`, in a local program that has inherited the descriptor, and in a step that reads it at its position, the read now fails with `EBADF`. After `setuid` it fails with `EACCES`, though it was right at 902e5cdf.
  A descriptor that is opened again through `/proc/self/fd` is one for `oom_score_adj`, so a read of far memory's entries found the end of the file. That too was right at 902e5cdf.
- **Opening it again** is mended. An `open` whose last name is a number, or of `/dev/stdin`, is looked at too, for one `fstat`. If it has given `oom_score_adj`, the link's `fdinfo` says whether that was an unreadable descriptor.
  The name alone would not do: container runtimes open the real file through `/proc/self/fd`. Nor would the link's mode, which is the same for `O_PATH`. The same test has four more ways to open, and failed at the first of them before.
  A link of the user's own to such a link is one of the unseen opens above. The `EACCES` after `setuid` stays: it is a clear failure, and keeping the real file open would need a table of descriptors that follows every `dup` and `exec`.
