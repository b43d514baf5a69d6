# A stopping lender left with the last good copy, beside one from a snapshot

**Status:** mended, but for [a copy that lacks only its slab's last writes](#what-is-left).

- **Found by:** a test from outside, of [the fix that brought versions](lender-resumed-from-a-snapshot-is-believed.md).
- **How it showed:** a job synced, and was suspended. One of its two lenders crashed, and was resumed from an older snapshot of its virtual machine.
  The other got SIGTERM, counted on the old copies, and exited at `--stop-timeout`. The job woke, and ended with 69.
- **Cause:** a lender that asks whether it has a last copy, and a caretaker that asks whether its copy is replaced, compared only epochs.
- **Fix:** each write and fence names the job's version, which counts *completed* writes. A copy now keeps the latest that it has been told, and shows it in its stock.
  No sound copy is ever behind the job, so one of the same epoch that is behind that number has lost writes for certain. A stopping lender does not count it.
  Nor does a caretaker, which therefore repairs the slab from the good copy, and drops the old one once two good ones exist.
  A stopping lender leaves the question to a job that both lenders hear: that job checks its copies itself, and writes on between the two looks.
- **Tests:** `a_stopping_lender_counts_on_a_copy_that_lacks_only_writes_in_flight_but_not_on_one_that_has_lost_any` and `a_draining_lender_clones_its_copy_and_does_not_give_it_up_for_two_that_have_lost_writes`.
  The simulator's stories of an absent job check that no sound copy is taken for an old one.
- **Cost:** one more atomic update for each write on a lender, and one more number for each copy in a stock. A plain stop or restart waits for nothing new.

The other options were weighed by reasoning only:

| Option | Against it |
|---|---|
| Count only a copy whose own version is no lower, as the finder proposed | A copy counts the writes that it has *admitted*. A job that is suspended in the middle of its writes leaves sound copies that differ, so a lender with nowhere to clone to would stay until the job woke, and a drain could stall. Pulled copies and a restart's turns would each need an exemption |
| Let each sync tell all copies their versions | It would close the first gap below for synced data, but costs every sync a command for each slab that was written |

## What is left

- A copy learns that a write has completed only from the slab's next write or fence. So an old copy passes if it lacks only the writes that were in flight with the slab's last. A stopping lender stays if any one of its slabs shows the loss, but a drain goes slab by slab.
- A caretaker's clone does not inherit what its source was told. It cannot expose an old copy once that source has gone.
- `farside status` still counts an old copy as one of two.

In each case the job reads nothing old: if the good copy goes, it ends with 69 when it needs that slab.
