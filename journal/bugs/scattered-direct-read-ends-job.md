# One direct read into scattered pages ended a job

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a `preadv` of 256 KiB with `O_DIRECT` into 64 pages, each in another line, ended a job in 64 MiB with status
  78.
- **Cause:** the kernel pins each page before it asks for the next, and a new line was always mapped whole. The rule: a call must
  be able to finish if the pages that it names fit.
- **Fix:** the kernel pins a huge page as a whole, so a pinned line cannot be split afterwards. Instead, when stuck lines have
  left no room for a frame for half a second, faults take single pages, new lines included (the event `Hollow`, which is in the
  model check). They may exceed the cache's share by 10 MiB: enough for the 1,024 pages that one call can name.
- **Test:** `direct_io_into_scattered_pages` in `tests/programs/torture/references.c`; seen to fail without the fix.
- **Cost:** such a call stalls for over half a second, and with many hundreds of pages may take the job over its budget, which it
  then reports. Several such calls at once can still end the job.
- **Attempts to break it:** A second engineer ran such reads in 64 MiB over 200 lines: on 4 and 8 threads at once with up to 1,000 pages each, and with
  1,024 pieces that straddle pages. All were right, and within the budget.
