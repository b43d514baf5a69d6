# A rack's loss that `status` called survivable stopped writes for good

**Status:** mended.

- **Found by:** a test from outside. The simulator found two more causes.
- **How it showed:** two jobs filled just what the other rack could hold twice. After the loss, 4 to 40 MiB found no second copy, and a sync waited until a lender was added.
- **Causes:**
  1. `status` had a sum of its own, which counted every byte of the remaining lenders. Slabs are whole, and copies need room to move in.
  2. At each review, every slab that lacked a copy asked its standby again, although that was full. With a few dozen such slabs the asking never ended. So they always seemed busy, and no room was made for them.
  3. A job that was asked to make way for another's repair moved a copy only if it found new standbys for it. After the loss of several lenders there is no room for those.
- **Fix:** the sum is now `repairable_bytes`, beside the others in `wire/capacity.rs`. It leaves the fortieth that placement leaves, or a slab for each lender if that is more. A host or rack of one lender needs no sum, as its room is set aside slab by slab.
  A standby that says it is full is not asked. A helper does without standbys while a loss has left too little for all of them.
- **Test:** `a_loss_that_status_calls_survivable_is_repaired` fills racks of random shapes to that very function's bound, and kills a rack or a host.

  | With | Seeds that were never repaired |
  |---|---|
  | The old sum | 5 of the first 37 |
  | The new sum | 5 of 3,000 |
  | And no question to a full standby | 3 of those 5 |
  | And helpers that do without standbys | none of those |

- **Cost:** `survives` falls to the next smaller failure 2.5 to 3% sooner. A cluster that is sized by the rule for its largest rack has 5% to spare, so it still gets `"rack"`.
- **What is left:** caretakers repair a silent heap's slabs, but move none out of another's way. So a running job's last repairs may wait for a suspended job, in a cluster that is at this bound.
