# A loop got no plan if its table lived between two snapshots

**Status:** mended.

- **Found by:** a shortest-path search in a tuned scipy, which went by page faults although the training ran it.
- **Cause:** a site's size came from snapshots of the heap, which are taken each time that 1/128 of its peak has been allocated or freed. A smaller block could come and go unseen, however long a loop worked in it.
  It then had no site, and its accesses no plan. A package's training, whose tables are small beside all that Python maps, met that by chance.
- **Fix:** a site that no snapshot saw is as large as its mean block.
- **Test:** `a_block_that_no_snapshot_saw_is_planned_for`, in the planner.
- **Cost:** none was measured.
