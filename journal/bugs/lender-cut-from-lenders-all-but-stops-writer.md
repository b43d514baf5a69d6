# A lender that was cut off from the others all but stopped a job that wrote

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** passes fell from 103 a minute to 3 over ten minutes, and the log named no lender.
- **Cause:** each channel remembered a failed relay for one pair and for 60 s, and waited twice as long at each new try.
- **Fix:** a stalled relay keeps both its lenders out of all the job's relays, until each has reached the other with a probe of large packets. No write depends on that.
  The probes come after 2 s, and four times as long after each probe or stall. The log names the pair when a probe has failed, or at a second stall. At first the next try was a real write.
- **Test:** `a_relay_that_has_stalled_is_tried_again_only_by_probes` in `crates/store/tests/faults`; seen to fail with a timer in place of the probe. `a_lender_whose_relays_stall…` in the store's `relays.rs` holds the schedule.
- **Cost:** the innocent lender of a stalled pair is written to directly too, for as long as the trouble lasts. A new command, in version 13 of the protocol. A relay whose
  connection is *refused* is still tried by a write, once a minute for each channel; that costs a round trip and no stall.
- **Attempts to break it:** A second engineer cut one lender off from the others for 12 s while another lost large packets, and then killed one, under load. Every answer was right. The
  stall was not timed.
  A tester's notes: read the probes' code, and ran the checker's four `apart` scenarios and `large-packets-lost` once. No violation; the stall was not timed.
