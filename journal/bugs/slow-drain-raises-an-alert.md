# A drain that had room, but was slow, raised an alert

**Status:** mended for running jobs.

- **Found by:** a rolling restart of 120 lenders under 30 jobs, on separate machines, 70% full.
- **How it showed:** four lenders logged "cannot give 60.0 MiB back… no other lender in reach has room", and left 0.6 to 1.5 s later.
- **Cause:** a lender sees progress only when a whole slab is freed. It hears nothing of a pull that comes from the other copy, or that waits for its turn.
  In a rolling restart the room is on the lenders that have just come back. Those took in 280 to 420 MB/s for 10 to 20 s each, while the median lender took 40. Thirty jobs may have two pulls each there, and then a slab of 60 MiB takes about 11 s.
  So the drains were most probably moving. The logs do not show single pulls, but a slow target alone brings the alert in the reproducer.
- **Wrong guesses:** a back-off after failed pulls, and standbys that had declined. But for those that their jobs called off, only one pull failed in the whole restart, and not during these drains.
- **Fix:** at each review, a job tells a draining lender if one of its slabs there is being copied, or waits for its turn. The lender counts that as progress.
  A slab counts only if it has room and no failed pull, and only while some copy of the job's is really being filled. A pull fails when its bytes stand still, so a drain that is stuck still raises the alert.
- **Test:** `a_drain_whose_copies_move_slowly_raises_no_alert`. The two tests of drains that have no room, or stand still, are unchanged.
- **Cost:** one new command, once a second, from each job to each lender that it is leaving. In a restart of many, a lender whose drain is slow no longer takes a turn as if it had no room, so its data keeps two copies.
- **What is left:** caretakers send no such word, so a suspended job's slab that takes over five seconds still raises the alert, which names silent jobs as a cause.

The same run logged "the source answered UnknownSlab" 54 times. All but one came minutes before the restart, and 51 in the second after a partition had healed. By reading, those were the caretakers' clones of copies that their jobs had replaced meanwhile,
and were then freeing. The other came beside a pull that its job had called off.
