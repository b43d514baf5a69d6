# Tests of the store took a late lender for a failure

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** on a crowded core, `writes_complete_while_a_repair_stands_still…` failed in 15 runs of 306, `packed_replies_are_shorter…` in 5 and
  `a_failure_names_the_lenders…` in 2. `crowding.rs`, `a_sleeping_thread…`, failed in 1 of 84.
- **Cause:** the tests'. A lender that is 400 ms late is suspected, and its slabs are rightly copied, which the tests then counted. Packing is done only with time to spare.
  In `crowding.rs`, the previous test's thread still held its buffers. The rule: no test may depend on how busy the machine is.
- **Fix:** the least patience is a field of the store's `Config`. Tests that kill and never silence set it to a minute; a death is still noticed at once.
  The test of an idle channel has 5 s, and sleeps five times as long as that, as before; it now also asserts that nothing was copied.
  The test of packing reads until all replies together are shorter than their data. `crowding.rs` first waits until no buffer is held.
  Also, `tests/fuzz/Cargo.lock` was stale, so `make test` rewrote it. The fuzzer now builds with `--locked`.
- **Test:** those named. With one lender's thread stalled for 0.7 s, the two that hold a repair failed 10 runs of 10 before.
- **Cost:** none for jobs. The test of an idle channel takes 25 s, asleep, beside the others.
- **Attempts to break it:** A second engineer compared each changed test with its old form, and found that they assert as much. No assertion is gone,
  and the idle channel's test has one more. The test of packing no longer demands packing within five reads, which was a claim about time; with
  packing switched off it still fails, and as it is it passed 25 runs of 25 on busy cores. The price: these tests no longer run at the shipped
  patience, and with a minute's patience they would not tell a death noticed at once from one noticed late.
