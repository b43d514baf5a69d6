# A loop that is kept from its cores loses what it has prefetched

**Status:** open.

- **Found by:** `a_twin_stops_at_the_end_of_its_threads_chunk`, which failed once on a badly overloaded machine: 522 misses, against a limit of 390.
- **How it showed:** twelve runs on busy cores had 28 to 321 misses, and 36 to 369 at 0e2a4fd6. Stopped for 60 ms again and again, both builds had 368 to 1,065. No answer was wrong.
- **Cause:** by reading, all shared lines are recalled once no sector has been used for 25 ms by the clock, whether or not the program could run.
- **Fix:** none yet. Counting processor time would also delay the recall for a program that sleeps.
- **Test:** that one, only by chance.
- **Cost:** none.
