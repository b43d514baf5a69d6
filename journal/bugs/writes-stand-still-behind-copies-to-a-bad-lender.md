# A job copied slabs back to a lender that moved no data, and its writes waited behind each copy

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 2 passes in 80 s, where there had been 2 a second.
- **Cause:** the lender was trusted again as soon as it answered a ping. What was lost for not moving data must show that it moves data.
- **Fix:** it stays a suspect, and gets no copies, until it has answered [a large probe](lender-that-moves-no-data-stalls-readers-for-good.md), on which no request waits.
  A path that passes the probe and still loses data connections is tried again with real work, as before.
- **Test:** `a_reader_gives_up_a_lender_that_loses_large_packets…` in `crates/store/tests/faults`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer made the same attack as on [the readers' fix](lender-that-moves-no-data-stalls-readers-for-good.md), and left one lender bad while others
  failed and the job allocated. It held.
  The first layout, hosts `a b b`, needed [a repair onto one host](../store-two-hosts-always.md), and now [waits for a second](lone-lenders-loss-ends-the-job.md). On `a b b c` the same load keeps 0.95 passes a second, against 1.1 on `a b c`.
