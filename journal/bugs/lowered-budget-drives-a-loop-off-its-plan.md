# Lowering the budget drove a loop off a good plan, and it stayed off

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a lookup that does 40 million rows a second in 128 MiB did 0.6 to 3 million, long after its budget had been lowered to that from 900.
- **Cause:** a frame kept the buffers that it had sized for the old budget: 128 MiB of them in a job of 80. So the plan crawled, and not only while the excess was evicted. That became the plan's cost for good, and each move doubled the price of the next.
- **Fix:** once the cache's budget has changed by a third, a nest's reports are dropped until the cache fits, and its price and debts start afresh. A frame gives back its buffers at its next report. Whatever verdict is still reached [expires](../every-verdict-expires.md).
- **Tests:** `a_running_loops_buffers_shrink_with_the_budget`, `a_nest_is_not_judged_until_the_cache_fits_a_lowered_budget`, and `governor/tests/disturbances.rs`.
- **What failed:** with the governor's part alone, one lowering of four still ended in the general tier, at 0.5 million rows a second. With the buffers given back too, one of ten did. The likely cause is a thread that is late to poll, and keeps its buffers from the others. So a fall to half or less also excuses a nest for 5 s, at most once a minute.
- **What remains:** a thread notices only at its next poll, which may be 16,384 iterations away. If those all fault, that takes seconds.
- **Cost:** one more lock and a comparison for each report, which comes once a millisecond.
