# A parent's exit undid its child's sync

**Status:** mended.

- **Found by:** a test from outside, of [the fix for children's syncs](childs-sync-saves-nothing.md).
- **How it showed:** a process forked and exited while its child synced. The sync returned 0 with three quarters of the child's heap on no lender. No read was wrong.
- **Cause:** the sync took the parent's answer, and then listed the local pages. After that the parent delivered its snapshot as local memory, and freed its slabs.
- **Fix:** a sync is repeated if an ancestor has left during its copy.
- **Test:** `a_child_whose_parent_exits_during_its_sync…` in `tests/e2e/tests/durability/syncs.rs`; without the fix 49,075 pages of 65,536 lacked their copies.
- **Cost:** such a sync also sends what the ancestor has left.
- **What was left:** a parent that exited *after* the sync still took its copies along.
- **Second fix:** the snapshot stays on the lenders, where [a guardian process](../fork-guardian.md) reads it. The repeated sync has gone. `a_steps_heap_goes_with_its_last_child…` in `tests/e2e/tests/processes/orphans.rs` was seen to fail without that.
- **A relative:** a test from outside saw a child's syncs fail for good, in 6 of 227 runs, if it synced just as its parent left it the snapshot. That handing over has gone too.
