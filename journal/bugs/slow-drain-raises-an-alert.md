# A drain that has room, but is slow, raises an alert

**Status:** open, but the alert no longer states a false cause. Its reproducer is `tests/bugs/slow-drain-raises-an-alert`.

- **Found by:** a rolling restart of 120 lenders under 30 jobs, on separate machines, 70% full.
- **How it showed:** four lenders logged "cannot give 60.0 MiB back… no other lender in reach has room", and left 0.6 to 1.5 s later.
- **Cause:** a lender sees progress only when a whole slab is freed. It hears nothing of a pull that comes from the other copy, or that waits for its turn.
  In a rolling restart the room is on the lenders that have just come back. Those took in 280 to 420 MB/s for 10 to 20 s each, while the median lender took 40. Thirty jobs may have two pulls each there, and then a slab of 60 MiB takes about 11 s.
  So the drains were most probably moving. The logs do not show single pulls, but a slow target alone brings the alert in the reproducer.
- **Wrong guesses:** a back-off after failed pulls, and standbys that had declined. But for those that their jobs called off, only one pull failed in the whole restart, and not during these drains.
- **Done:** the alert and the manual name both causes.
- **Left to try:** at each review, a job tells a draining lender if one of its slabs there is being pulled, or waits for its turn, and has had no failed pull. The lender counts that as progress. That takes a new command.

The same run logged "the source answered UnknownSlab" 54 times. All but one came minutes before the restart, and 51 in the second after a partition had healed. By reading, those were the caretakers' clones of copies that their jobs had replaced meanwhile,
and were then freeing. The other came beside a pull that its job had called off.
