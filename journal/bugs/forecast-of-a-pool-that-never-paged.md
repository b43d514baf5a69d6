# A pool's rehearsal that never paged forecast a job that did

**Status:** mended.

- **Found by:** a test from outside. It was new in 1f16e899.
- **How it showed:** 16 workers with 320 MiB in all were named 29 s and a link of 0.1 Gbit/s for eight times the input. With those figures the job had not ended after 120 s.
- **Cause:** each budget allows 60 MiB for a worker. That held all the data, so time and traffic came from a run that paged nothing.
- **Fix:** a rehearsal whose data is smaller than that allowance says that it cannot tell, and asks for a larger input.
- **Not chosen:** to say so only if the run moved next to nothing. One that pages a little would be nearly as far off.
- **Test:** `a_pool_whose_data_fits_in_its_workers_allowance_is_named_no_figure`.
- **Cost:** 8 workers with 320 MiB, whose forecast held, now need a larger rehearsal too. For pools the column DATA LOCAL still leaves out what lies in the allowance.
