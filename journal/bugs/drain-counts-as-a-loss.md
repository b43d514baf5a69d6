# A drain counted as a loss, so the first crash could end a job

**Status:** mended.

- **Found by:** the store's simulator.
- **How it showed:** jobs filled a cluster during a drain, another lender crashed, and slabs were never repaired: seeds 9, 257 and 345 of the simulator, in the test's first form.
- **Cause:** [the fix for orderly stops](graceful-lender-stop-refuses-allocations.md) let a job do without standbys as soon as a lender drained, and a drain that found no room gave up
  standbys too. The rule: while a lender runs and has its memory, it is not lost, and the room for repair must be there.
- **Fix:** such a lender is the standby of whatever the others have no room for. The job gets as much as after a crash, and tells the lender that these promises need not keep it from
  stopping. So the drain ends, and once the lender has stopped, all is as after its crash and repair. A lender that got SIGTERM now keeps its memory on the books, as a drained one did.
- **What cannot hold:** four lenders of 96 grant about 140. After one has *stopped*, a job must still get those, which all but fill the other three; two of them hold only 96 twice. So the next crash,
  the second lender to go, ends that job, or else the stop would have. The same holds for a lender whose machine takes all its memory back.
- **Test:** `whatever_is_granted_leaves_room…` is in its first form again: room for any loss at every step of a drain, and then any lender crashes. `jobs_that_fill_the_cluster_during_a_drain…`
  adds that the drain ends. Both are in the store's simulator; seen to fail without the fix.
- **Cost:** version 13 of the protocol. In a cluster that is full to the brim no copy can leave without taking room for repair, so a SIGTERM there waits half of `--stop-timeout` before it does that.
  An allocation that would fill the cluster so far waits for the drain: up to a minute, or 10 s if that stands still. A drain whose job was paused meanwhile can then find no room.
- **Attempts to break it:** a tester's notes: in the same campaign jobs filled the cluster during drains and SIGTERMs, and another lender was killed beside the drained
  one. Every accepted drain ended, and every sync and answer was right.
