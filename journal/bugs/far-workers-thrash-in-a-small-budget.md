# Pools of forked workers crawled, and could pass their budget in silence

**Status:** mended. A pool whose processes cannot fit still exceeds its budget, and says so.

- **Found by:** two tests from outside. In one, three forked pandas workers group and sort parts of a frame, in 192 MiB. In the other, two run a small DuckDB query in 400 MiB, beside 280 MiB of their parent's that nobody uses.
- **How it showed:** neither had ended after a minute. They took 7.5 s and 1 s at e301a37, where workers were outside the budget. Other pools passed their budget and said nothing.
- **Cause:** each worker had its least cache, of which 13 MiB were in use. There were four reasons.
  1. Before a fork the parent evicted only whole dirty lines. Its clean and its split ones were inherited too, and stayed: 179 MiB of a budget of 288.
  2. It evicted nothing if its heap had so far fitted.
  3. Code that all processes share was counted for each: 51 MiB for each DuckDB worker. That job had 241 MiB of its 400.
  4. The least cache was 16 MiB, and pandas' workers probe about 20 at random.

  Each process compared only its own size with the whole budget, and nobody added up what workers had inherited.
- **Fix:** a fork leaves children at most a quarter of the budget in lines of any kind. A heap that has fitted begins to page at a fork if over a third of the budget is touched.
  The agent reads the processes' proportional sizes. It counts common code once, as far as the caches would otherwise have under half of the budget, and says so if the sum is over the budget twice in a row.
  A process most of whose faults are on pages that it has just evicted gets 32 MiB of cache, even beyond the budget.
- **Test:** `pools.rs`: `workers_get_the_room_of_their_parents_idle_data…` and `starved_workers_get_a_least_cache…`; two in `governor/src/processes.rs`.
- **Cost:** the first fork of a job that fills over a third of its budget writes all but a quarter to the lenders, and its children read that from there.
  So workers that only read a large table of their parent's, at random, are slower than when they shared it. The pandas job takes up to 252 MiB in a budget of 192.

| Single runs on a busy machine | DuckDB, 400 MiB | pandas, 288 MiB | pandas, 192 MiB |
|---|---|---|---|
| Before | over 60 s | over 100 s | over 100 s |
| With 2 and 3 mended | 1 s, 298 MiB | over 20 s | not run |
| And 1 | | over 20 s, 198 MiB | over 30 s, 178 MiB |
| And 4 | | 11 s, 285 MiB | 18 s, 252 MiB |

In 192 MiB the pandas job still pages heavily. At a load average of about 130 on 32 cores it took 77 and 79 s, and one of the reproducer's two runs passed its limit of 100 s.

**A wrong guess:** that read-ahead was pushing out a small working set. A trace of the faults showed single pages, at random, in seven lines.

**Not chosen:** evicting a fitted heap only once the workers lack room. Every process that shares a page would have to write its own copy, and an idle one cannot be made to.
