# A job hung if a line changed its rank within one tick of the clock

**Status:** mended. It was never released.

- **How it showed:** with the cache's clock rounded to a millisecond, `tests/programs/relay_race.cpp` stood still after 643 faults. It was not seen with a fine clock.
- **Cause:** since 4505e264, an update of the eviction queues skips the places that have not changed. A place has a time but no rank, so the line stayed in its old queue, and was chosen in vain for ever.
- **Fix:** places are skipped only while the rank stays. The program then gives the stock output with that clock, tuned or not.
- **Test:** `a_line_may_change_its_rank_within_one_tick_of_the_clock` in `crates/governor/src/paging/victims.rs`; seen to fail without the fix.
- **Found by:** reading.
