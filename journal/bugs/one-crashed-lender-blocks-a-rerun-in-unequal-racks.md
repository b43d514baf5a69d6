# In unequal racks, one crashed lender made a dead job's rerun wait for an operator

**Status:** mended if the lender comes back, and open if it is retired. It came with [the new permits](../reruns-count-only-answers.md).

- **Found by:** a test from outside.
- **How it showed:** in racks of four hosts and one, a job was killed with its helpers, and the lone lender crashed. After its restart the rerun still waited for "programs that show no life". b145d9d3 started it in 18 s.
- **Cause:** no rack may have over half of the witnesses, so there were two. One was then enough to put a static step on record, and the rerun could not know what the one that crashed had been told.
- **Fix:** the lenders that were left out for their rack's sake are now *spare* witnesses. They have no vote on the permit, but a claim needs half of all, and is in doubt only if half of all are mute.
  Demanding both of two witnesses would have been shorter, but a static step would then wait in an outage of etcd beside any one dead lender.
- **Test:** in the simulator, `one_restarted_lender_holds_up_no_dead_jobs_rerun_however_unequal_the_racks_are`, with the plant `no-witness-is-spare`.
- **Cost:** if etcd is lost together with a rack that has most of the witnesses, the job runs on, but a static step that is not yet on record waits for either. In b145d9d3 the whole job stood still.

## What is left

The lone lender can keep the job running by itself, so the rerun needs its no. If it never comes back, `farside drain --forget` does not give that, and the rerun waits for `farside cancel --forget`, as it says.
`tests/bugs/retired-dead-witness-holds-up-a-rerun` shows it.

A farewell from `drain --forget` would end the wait, and we decided against it by reasoning. A lender that was only cut off comes back under the same id, and would then say yes to jobs while etcd says no in its name. It would first have to take a new id.
