# Lowering the budget drove a loop off a good plan, and it stayed off

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a lookup that does 40 million rows a second in 128 MiB did 0.6 to 3 million, long after its budget had been lowered to that from 900.
- **Cause:** the plan crawled while the excess was evicted. That moment became the plan's cost for good, and each move doubled the price of the next.
- **Fix:** once the cache's budget has changed by a third, a nest's reports are dropped until the cache fits, and its price and debts start afresh. Whatever verdict is still reached [expires](../every-verdict-expires.md).
- **Tests:** `a_nest_is_not_judged_until_the_cache_fits_a_lowered_budget`, and `governor/tests/disturbances.rs`.
- **Cost:** one more lock and a comparison for each report, which comes once a millisecond.
