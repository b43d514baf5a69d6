# `/proc/self/pagemap` shows evicted pages as never touched

**Status:** mended, but for raw system calls and other processes.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** a program that zeroes only the pages that are present or swapped skipped most of 32,768, with status 0.
- **Cause:** an evicted page is a missing page of an anonymous mapping.
- **Fix:** [the stand-ins for reading](julia-hangs-once-its-heap-pages.md) mark every missing page of a line that holds bytes as swapped. `PAGEMAP_SCAN` fails, as on older kernels.
- **Not taken:** far memory's entries lie at offsets of 128 to 160 GiB, which real files have too. A rule in the gate would slow every descendant's reads there, and let them fail with `EINTR`.
  Linux reports userfaultfd's markers as swapped, but those keep their page tables, and no page can be moved onto one.
- **Test:** `the_files_in_proc_know_of_evicted_pages` in `advice.rs`, seen to fail without the fix; and [an expected failure](../../tests/bugs/raw-read-of-pagemap-misses-evicted-pages/run).
- **Cost:** none.
