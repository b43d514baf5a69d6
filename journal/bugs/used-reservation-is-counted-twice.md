# A job that used its reservation took other jobs' room as well

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** on 40 lenders of 192 MiB, a greedy job got 2,592 MiB beside an unused reservation of 700 MiB, and 2,368 once that was used.
- **Cause:** a reservation is divided among all lenders, but an object is striped over sixteen at most. Its copies overran their shares, while the other shares stayed held.
  The rule: a job takes what is held for it before what others could have.
- **Fix:** each lender tells the job what is left of its share, and a new copy goes to one whose share has room for it, if there is one. So a job with a reservation hears from all lenders before it places its first slab.
- **Test:** `a_job_that_uses_its_reservation…` in the store's simulator; seen to fail without the fix.
- **Cost:** an object of a job with `--reserve` moves on to other lenders as its shares fill, so its stripe may be wider. Its first allocation takes a round trip more, or 0.4 s if a lender is silent. Not timed.
- **Attempts to break it:** a tester's notes: In 15 runs on 4 to 20 lenders, beside a greedy job and with a lender paused, unreachable or drained, or all lenders apart,
  the reservation was always granted and survived a crash. How much the greedy job should have got was not checked.
  A tester's notes: A job that fills 150 of 160 reserved MiB on six lenders ended right in 16 runs, 15 of them with a lender paused, killed, restarted, drained, or newly
  joined and silent: before its start, before its first allocation or before an `exec`.
