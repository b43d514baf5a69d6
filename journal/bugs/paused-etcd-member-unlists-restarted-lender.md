# A paused member of etcd removed a restarted lender from the roster

**Status:** mended.

- **How it showed:** the lender ran and held its lease, but `status` omitted it and new jobs did not get it, for good.
- **Found by:** a tester of the replication.
- **Cause:** the old process's deletion of the entry had timed out in the member's socket, and was carried out when that woke. Any write could
  land late like this, such as a drain after its `--cancel`.
- **Fix:** entries and orders are written on the condition that their key is unchanged since it was read (`access::change`), and a lender's entry
  is deleted only while it is that lender's.
- **Test:** `crates/directory`, `forgetting_a_lender_leaves_its_successor_listed` and `a_change_that_another_has_overtaken_is_not_made`; each
  seen to fail without its part of the fix.
- **Cost:** one more round trip to etcd for each write.
- **Attempts to break it:** a tester's notes: only read the change and reran the first reproducer; held.
