# A PHP script with 400 MiB of strings took 45 times as long in a budget of 300 MiB

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3. It shows at 902e5cdf too.
- **How it showed:** PHP keeps 400 strings of 1 MiB, and never rereads them: 18 s against 0.4. Its allocator searches a list through the first page of each 2 MiB chunk.
  A C program that does the same took 39 and 45 times as long as stock, and fetched 20 GB in 7,904 faults. All that it rereads is 1.6 MiB.
- **Cause:** a fault at a line's edge, with wholly mapped lines behind it, counted as a sweep. It got a whole line, so the next header's fault did too. Whole lines never fit, and the hot pages left with them.
  Any walk with a stride of whole lines met this, once it had passed two whole ones.
- **Fix:** [a sweep must prove itself now and then](../paging-sweeps-on-trial.md). The C program takes 1.7 s, against 1.3 without the search and 0.3 stock.
- **Test:** `reading_only_the_first_page_of_each_line_is_not_taken_for_a_sweep`, seen to fail without the fix.
- **Cost:** a real sweep takes three more faults, and waits for one line, after 16 faults, after 64 more, and in the end after every 256.

## PHP itself

PHP 8.2, under TLS, with four lenders on four crowded cores. One run each, so only the bytes are firm.

| Script | Budget | Local | b145d9d3 | Mended |
|---|---|---|---|---|
| 400 strings of 1 MiB | 300 MiB | 0.9 s | 36.8 s; 20.5 GB fetched | 2.9 s; 0.04 GB |
| 4,000 strings of 100 KB | 200 MiB | 0.9 s | 13.1 s; 3.8 GB | 3.1 s; 0.05 GB |
