# In unequal racks, one crashed lender made a dead job's rerun wait for an operator

**Status:** mended. It came with [the new permits](../reruns-count-only-answers.md).

- **Found by:** a test from outside.
- **How it showed:** in racks of four hosts and one, a job was killed with its helpers, and the lone lender crashed. After its restart the rerun still waited for "programs that show no life". b145d9d3 started it in 18 s.
- **Cause:** no rack may have over half of the witnesses, so there were two. One was then enough to put a static step on record, and the rerun could not know what the one that crashed had been told.
- **Fix:** the lenders that were left out for their rack's sake are now *spare* witnesses. They have no vote on the permit, but a claim needs half of all, and is in doubt only if half of all are mute.
  Demanding both of two witnesses would have been shorter, but a static step would then wait in an outage of etcd beside any one dead lender.
- **Test:** in the simulator, `one_restarted_lender_holds_up_no_dead_jobs_rerun_however_unequal_the_racks_are`, with the plant `no-witness-is-spare`.
- **Cost:** if etcd is lost together with a rack that has most of the witnesses, the job runs on, but a static step that is not yet on record waits for either. In b145d9d3 the whole job stood still.

## A lender that never comes back

The lone lender can keep the job running by itself, so the rerun needs its no. `farside drain --forget` did not give that, and the rerun waited for `farside cancel --forget`.

The command now marks that witness as *forgotten* in the entry of each job that names it, and a fence counts the mark as a no from when it reads it. A job never writes the mark, so it is gone with the job's next word to etcd.
The tests are `no_forgotten_lender_holds_up_a_dead_jobs_rerun` and `a_lender_that_was_forgotten_by_mistake…` in the simulator, and `a_dead_jobs_rerun_does_not_wait_for_witnesses_that_an_operator_has_forgotten`.

As in b145d9d3, the operator's word is taken. If the lender lives, and is cut off together with the job, the two runs can overlap. The manual says so.

| Option | Against it |
|---|---|
| A farewell in the lender's name | One that was only cut off comes back under the same id, and would say yes to new jobs while etcd says no for it |
| That, and a lender that finds its own farewell says yes no more | It would be a mute witness of every later job, until its restart |
| Only if its address refuses calls | A dead machine does not refuse |
