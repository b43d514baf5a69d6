# A loop that is kept from its cores loses what it has prefetched

**Status:** mended.

- **Found by:** `a_twin_stops_at_the_end_of_its_threads_chunk`, which failed once on a badly overloaded machine: 522 misses, against a limit of 390.
- **How it showed:** twelve runs on busy cores had 28 to 321 misses, and 36 to 369 at 0e2a4fd6. Stopped for 60 ms again and again, both builds had 368 to 1,065. No answer was wrong.
- **Cause:** all shared lines were recalled once no sector had been used for 25 ms by the clock, whether or not the program could run.
- **Fix:** [the clock is now the job's other traffic](../../crates/cache/src/sharing/mod.rs). Sectors are recalled when 16 MiB have been fetched or evicted since their last use, or when the budget has no room for them.
  With the same stops, and a load of about 300 on 32 cores, three runs had 28, 28 and 29 misses.
- **Weighed:** processor time, which passes while a thread spins for a slow lender or a starved partner.
- **Test:** `crates/cache/tests/idle_sectors.rs`. The test that first failed is unchanged.
- **Cost:** a process that sleeps, or needs no other far memory, keeps its sectors, which take an eighth of its budget. The core jobs' counts are as recorded.
