# Lines that idle tiles held never yielded to slow page faults

**Status:** mended in the policy. The failure itself was not reproduced.

- **Found by:** the checker's `handshakes-damaged`, with seed 41302018, under a random plan on crowded cores.
- **How it showed:** after a round of tiles, a `deal` made 297,000 faults and had not ended after two minutes. All that time whole lines had 18 MiB of the budget, and its pages 1.6 MiB. No answer was wrong.
- **Cause,** by those figures and the code: faults keep a floor of a quarter of the budget, but only for pages that were mapped in the last 50 ms. When each fault takes a millisecond, the oldest page is always older than that.
  So it left first, and a hold that was minutes old never did. The statistics do not show that the lines were held.
- **Fix:** below the floor, a hold or reservation that is half a second old leaves in place of pages that have been wanted straight back.
- **Test:** `pages_that_keep_coming_back_win_their_floor_from_old_hints` in `crates/governor/src/paging/victims.rs`; seen to fail without the fix.
  The job's requests, replayed three times each way, never stuck like that. The replays that ended made 21,000 to 28,000 faults before, and 12,000 and 21,000 after; the sixth met another crawl, in a stream.
- **Cost:** not timed. A tile that is still in use can lose up to that quarter, to faults that thrash.
