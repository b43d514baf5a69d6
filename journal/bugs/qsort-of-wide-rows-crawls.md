# A `qsort` of wide rows crawls

**Status:** open.

- **Found by:** a check of the promises from outside.
- **How it showed:** 64 MiB of 40-byte rows, in a budget of 56 MiB, were not sorted after two minutes on crowded cores. 1a2f8d8f took under 18 s.
- **Cause:** glibc sorts such rows through pointers, so nearly each comparison is a page fault. [The stand-in that avoided this was deleted](../no-stand-ins-for-sorts.md), as programs could tell it from glibc's. That run also met [the lender's yields](injected-latency-crawls-on-crowded-cores.md).
- **Fix:** none. An exact one must make glibc's comparisons at glibc's addresses, and could only fetch ahead of them.
- **Test:** `tests/bugs/qsort-of-wide-rows-crawls`.
- **Cost:** none.

## The five large tests

They keep their loads, and are the expected failure `large-qsorts-time-out`. At 902e5cdf, on 16 cores with a load of 50 to 90, each of their commands was still sorting after 600 s,
and three had fetched 27, 56 and 107 GB. Only input that rises or falls was sorted, in 10 and 5 s, and rightly. They have not been timed on idle cores.

One of the five, which sorts indices, [is mended](../qsort-fetches-ahead.md) and is an ordinary test again. That page also says what could mend the others.
