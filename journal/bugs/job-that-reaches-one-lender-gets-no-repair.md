# A job that reached one lender got no repair

**Status:** mended.

- **Found by:** reading, as a limit of [the caretakers](../lender-caretakers.md). A test from outside reproduced it at 1a2f8d8f.
- **How it showed:** a partition leaves an idle job one of four lenders. The other three are restarted in turn, nothing moves, and the job ends with 69. Cut off from all four, it lost nothing.
- **Cause:** caretakers did nothing for a job that any lender heard, whether or not it could act.
- **Fix:** they decide for each slab. It is the job's if a lender that hears the job has a copy which is not frozen. A job that finds no target for a repair freezes the copy that is left, and so hands it over.
  A lender that hears the job takes clones, and tends its frozen copies. One that the job cannot reach drops the copies that the job has replaced, so it can be drained.
  The job no longer raises a slab's epoch at each piece of news, which would have outdated every clone as soon as it was ordered.
- **Rejected:** the job declares itself absent as a whole. One slab without room would then have had caretakers freeze the sources of its other repairs.
- **Test:** the simulator's `a_job_that_reaches_only_a_few_lenders…`; `lenders_repair_for_a_job_that_reaches_only_one_of_them` in the store's fault tests.
- **Cost:** lenders that hear a job now list its copies when asked. While a slab has no room for its repair, its lender goes round, and the slab needs a fence afterwards.
