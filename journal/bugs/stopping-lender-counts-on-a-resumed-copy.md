# A stopping lender left with the last good copy, beside one from a snapshot

**Status:** mended.

- **Found by:** a test from outside, of [the fix that brought versions](lender-resumed-from-a-snapshot-is-believed.md).
- **How it showed:** a job synced, and was suspended. One of its two lenders crashed, and was resumed from an older snapshot of its virtual machine.
  The other got SIGTERM, counted on the old copies, and exited at `--stop-timeout`. The job woke, and ended with 69.
- **Cause:** a lender that asks whether it has a last copy, and a caretaker that asks whether its copy is replaced, compared only epochs.
- **Fix:** a copy *lags* if another of its epoch has admitted more writes in that epoch. Only the job knows whether those have completed, so nobody asks: no lender counts a copy that lags, and a caretaker refreshes it where it lies.
  That needs no room, so two lenders can do it. A stopping lender leaves the question to a job that both lenders hear: that job checks its copies itself, and writes on between the two looks.
- **Tests:** `a_stopping_lender_counts_on_no_copy_that_lacks_even_its_last_write`, and in the simulator `caretakers_refresh_lagging_copies…`. There each lender must soon be free to stop, and only when the others have all that has completed.
- **Cost:** a job that is suspended in the middle of its writes has those slabs copied once, and fences them when it wakes. A lender that is stopped just then waits for that. A job that runs pays nothing.

## The first fix

It counted a copy unless that had lost a write *for certain*. Each copy kept the latest number of completed writes that the job had named to it, and one that was behind another's number did not count. That left three gaps:

- A copy learnt that a write had completed only from the slab's next one. So an old copy passed if it lacked only the last writes.
- A clone did not inherit the number.
- `farside status` counted the old copy.

The finder had proposed to compare the copies' own versions. We turned that down, because sound copies differ too, and a lender with nowhere to clone to would have stayed until the job woke.
What we had missed is that caretakers could already refresh a copy in place. With that, taking a sound copy for an old one costs one slab's copying, and nobody needs to tell the two apart.
The number is gone, and with it an atomic update for each write.

| Other option, by reasoning | Against it |
|---|---|
| Let each sync tell all copies their versions | It covers only synced data, and costs every sync a command for each slab that was written |
| Clone to a standby, and drop the copy that lags | Two lenders have no standby. And every suspended writer would take promised room. It remains the way out if a refresh fails |

## What is left

`farside status` counts a lagging copy from its lender's return until the refresh has ended. If the good copy's lender crashes in that time, those are two deaths within a repair: the job ends with 69 when it needs that slab, and reads nothing old.
