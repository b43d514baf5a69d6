# A `qsort` of wide rows that were in order waited for every few pages

**Status:** mended. It was never released.

- **Found by:** a test of [the sort's batches](../qsort-of-wide-rows.md) from outside.
- **How it showed:** 128 MiB of rows of 40 bytes, in order and in a budget of 64 MiB, took 25,760 waits and 11.0 s, where glibc's sort had taken 1,041 and 2.3.
- **Cause:** a batch is 256 rows, which are three pages if they are neighbours. As those were mapped before they were touched, no fault handler saw the sweep.
- **Fix:** a batch is left to the faults if over three quarters of its rows lie near the one before. That case then takes 1,146 waits. Bounding a batch by its pages would still have waited a round trip for each.
- **Test:** `qsort_sweeps_wide_rows_that_are_in_order`. Its program showed the bug without the fix.
- **Cost:** one pass over each batch's numbers; not timed.
- **Rows that are nearly in order** still took 19,000 waits for glibc's 2,000, in a second test from outside: 128 MiB of 64 bytes each, up to 1,000 places late. Neighbours leapt over 16 KiB, though a whole batch lay within 80 KiB.
  So a batch is also left to the faults if it spans under a quarter of a page for each row. The same test has that case, which failed without this. It now takes 2,800 waits, and costs two more passes over 256 numbers.
  A wider bound would lose: for rows up to 3,000, 10,000 and 30,000 places late, glibc's sort waits 5,700, 65,000 and 470,000 times, and ours 9,600 and 16,000 for the first two.
- **What is left:** falling input writes two to three times the bytes that glibc's sort does. Input that is in order but for a quarter of its rows still goes in small batches.
