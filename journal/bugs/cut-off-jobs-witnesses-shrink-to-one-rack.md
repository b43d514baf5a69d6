# A job that was cut off from etcd moved all its witnesses into one rack

**Status:** mended. It came with [the fix for missed restarts](job-stands-still-after-a-rolling-restart-that-it-has-missed.md), and was never released.

- **Found by:** a test from outside.
- **How it showed:** nine lenders stood in three racks, and the job reached etcd only through them. Two racks were silent for a few seconds, and its list went from eight witnesses to the three of the third.
  When that rack was lost with the job, `--replaces` waited, although six lenders and etcd were well.
- **Cause:** such a job chooses among the lenders that have answered in the last 3 s, and took any three. The choice sets none aside if all that it is offered are in one rack.
- **Fix:** the new list must also span three racks, or as many as a choice among all known lenders would. Otherwise the old list stays.
  The racks are counted among the chosen, and not among all that answered, as the finder proposed: a lender that drains, or that shares the job's host, answers but is passed over.
- **Test:** `a_job_that_is_cut_off_from_etcd_keeps_its_witnesses_in_several_racks`, in the simulator. It failed at its first seed.
- **Cost:** none while the job reaches etcd. One that does not, and hears fewer than three of its racks, kept its list until it heard them or etcd, which [was a bug too](retired-rack-freezes-a-cut-off-jobs-witnesses.md).
