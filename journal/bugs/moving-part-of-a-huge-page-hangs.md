# Moving part of a huge page could hang the job, and whoever looked at it

**Status:** mended, but for the races under "What is left".

- **Found by:** a review of what Farside assumes of the kernel, against upstream's "userfaultfd: fix UFFDIO_MOVE livelock on large folio with extra references" (October 2026).
- **How it showed:** by reading. It was never run, as it can hang a machine. While a huge page has another reference, such as an `io_uring` buffer, a move that must split it loops in the kernel until `SIGKILL`.
- **Cause:** the kernel splits a huge page in a move not only when a part moves. It also does if the page is mapped in pieces, as after an `mprotect` or `MADV_DONTNEED` of a part, or a `fork`; and if the
  destination has a page table, which an empty slot keeps before Linux 6.14. The rule: only calls that can fail may split a page that may be referred to.
- **Fix:** every move is in [one file](../../crates/cache/src/lines/moves.rs).

  | The source | What happens |
  |---|---|
  | One huge page, which leaves whole | It moves to a slot that is known to have no page table, with forks held off. `realloc` goes by way of such a slot |
  | One huge page, of which a part leaves or is protected | We split it with `MADV_COLD`, and check that. If it is not split, the line stays |
  | Any other whole line | `MADV_COLLAPSE` copies it into a new huge page, or fails if there is a reference |
  | The same, if it has several protections or gaps, or no huge page can be had | We ask for a split, and then test for references, by the collapse's count or by `mbind` |
  | A huge frame that was a line's, in a job that hands out references | We split it, or else copy it |

- **What failed:** remembering that a line had arrived as small pages, to spare it the collapse. The test caught that: the kernel may join small pages at any time, and no unprivileged call tells pieces from small pages.
  That memory now counts only while the line has several protections or is marked as below, or the process has huge pages switched off, and where no test is allowed. Without the second exception, three passes
  over 512 MiB in 96 took such a job 2.9 s of system time for 0.9 s. The new steps also left time for a stray read to map zeros in the slot, which failed the move, and so
  `protection_under_stray_reads` once ended with its lines stuck. A move that is tried again now clears its destination first.
  The same test then read a wrong word. A draft took a huge page's move to be all or nothing, but a stray read in a slot that was being renewed made it stop halfway, and the retry dropped the
  half that had moved. A slot is now closed while it is renewed, the move's progress is heeded, and `huge_pages.rs` forces such a read. That test failed in 1 run of 51 before, and in none of 160 after.
- **Test:** `crates/cache/tests/huge_pages.rs` looks at the physical pages around each move out of far memory, and holds no reference. Without the fix, the kernel split a huge page in 7 of its 8 cases. It needs root.
  **No test has a reference to a page that would otherwise be split on a kernel that hangs.**
- **Cost:** two `PAGEMAP_SCAN`s for each line that comes and two for each that goes, and a collapse for each whole line of small pages that goes. Those three passes took 0.81 s of system time for 0.78 s,
  and with huge pages switched off 1.08 s for 1.15 s (medians of three alternating runs, on a machine too busy for wall times). Where the machine's setting is `never`, each line pays the collapse; not measured.
  The first `mprotect` of part of a mapped line can take a collapse. The line is then marked `MADV_NOHUGEPAGE` until it leaves: without that, protecting a page and opening it again took 7.5 ms for 31 µs.
  So is a split line, just before the last of its pages becomes writable. The kernel can then never have joined them, so none of the races below concerns it.
  A whole line of small pages now stays local while the kernel refers to one of them.
- **A second fix:** the races below last only as long as their reference. So before a job's first `io_uring`, `vmsplice`, zero-copy send or device, its lines are split, and the far range is marked `MADV_NOHUGEPAGE`.
  Frames then arrive by a copy. Splitting them would be cheaper, but nothing shows that a split has worked. The end of `huge_pages.rs` tests it; it was not seen to fail without the fix.
  In such a job, three passes over 512 MiB in 96 took 7.4, 9.8 and 9.7 s of CPU time, against 4.5, 5.9 and 3.9 s (alternating, on a crowded machine).
- **A bug of the first fix,** found by a test from outside: a collapse reports success on a line that is two mappings, as after a file was there. The line passed for pinned, and `mremap` failed with `EFAULT`.
  The result is now checked. That test's sequence of 2,950 calls passes; no shorter one was found, so the project has no test of it.
- **What is left,** by reading, for a network file system's direct I/O, and for lines that were ceded or inherited:
  - In the table's fourth row, a reference that is there during the split, gone during the test, and back before the move. Without `mbind`, a line with several protections or gaps is not tested at all:
    it stays if it may be in pieces and the job is known to hand out references, and moves otherwise.
  - A reference that is taken within the microseconds of our own split, or a page of the line that the program drops between our look and the move.
  - A stray read in a bare slot gives it a page table if the kernel has no huge page of zeros to map.
  - A huge page that has left and proves to be the target of a network file system's direct read must move back. If a thread's fault has put a page table there meanwhile, that move loops until the read ends.
- **Attempts to break it:** a second reader went through `moves.rs` shortly before its last changes, and ran nothing. They found no move that splits a held page beyond those listed above.
  Another read the file as committed (51012f50), with every place that sets `is_small`, and ran nothing either. They followed lines that are ceded, joined in the background, forked while pinned,
  and moved twice, and found no wrong bytes and one more narrow race: a line arrives as small pages, the kernel joins them, the program pins that page and only then switches huge pages off, and
  a `fork` leaves it in pieces. The line still counts as small. Also, `grain` takes a split line that is not all dirty to be small, so whatever cleans or unmaps a part of a line must first split it.
