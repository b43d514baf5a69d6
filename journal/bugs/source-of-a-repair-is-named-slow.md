# A healthy lender is named slow during a repair

**Status:** mended for the job whose repair it is.

- **Found by:** [timing writers during a repair](../writes-wait-at-home.md#measured).
- **How it showed:** a tuned scatter named one of sixteen equal lenders slow, and copied 106 MiB where 66 were lost.
- **Cause,** by reading: pulls fill the links of their sources and targets, and the job's requests queue there. That seldom showed while writers stood still.
- **Fix:** while a lender with copies is lost, one that takes part in the job's pulls gains no lag.
- **Test:** `the_source_of_a_repair_is_not_found_slow`.
- **Cost:** a slow lender that takes part in a repair is named only after that. A job that has lost nothing itself can still blame a lender for the repairs of others.
