# A `qsort` of wide rows crawls

**Status:** mended in part. Such a sort is [still slow](../qsort-of-wide-rows.md#what-is-left): `tests/bugs/qsort-of-wide-rows-crawls`.

- **Found by:** a check of the promises from outside.
- **How it showed:** 64 MiB of 40-byte rows, in a budget of 56 MiB, were not sorted after two minutes on crowded cores. 1a2f8d8f took under 18 s.
- **Cause:** glibc sorts such rows through pointers, so nearly each comparison is a page fault. [The stand-in that avoided this was deleted](../no-stand-ins-for-sorts.md), as programs could tell it from glibc's. That run also met [the lender's yields](injected-latency-crawls-on-crowded-cores.md).
- **Fix:** [the runtime makes glibc's comparisons at glibc's addresses](../qsort-of-wide-rows.md), fetches their pages in batches, and then moves the rows by sweeps.
- **Test:** `qsort_of_wide_rows_makes_glibcs_comparisons_without_a_fault_for_each`. Its program takes 4,284 faults. Without the fix it had taken 146,448 when it was stopped.
- **Cost:** two comparisons and a jump in most other `qsort`s. [A large one that is local after all](../qsort-of-wide-rows.md#what-it-costs-a-sort-that-fits) takes about as long as glibc's.

## The five large tests

They kept their loads, and were the expected failure `large-qsorts-time-out`. At 902e5cdf, on 16 cores with a load of 50 to 90, each of their commands was still sorting after 600 s,
and three had fetched 27, 56 and 107 GB. Only input that rises or falls was sorted, in 10 and 5 s, and rightly. They have not been timed on idle cores.

One of the five, which sorts indices, [is mended](../qsort-fetches-ahead.md) and is an ordinary test again. So are the other four now, with their first loads, budgets and limits.
