# A resize and a drain were undone when etcd lost its data

**Status:** mended.

- **How it showed:** a resized lender took all its memory again, and a drained one took new copies.
- **Found by:** a tester of the operator's tools.
- **Cause:** an order that was missing was taken for one that had been withdrawn.
- **Fix:** `drain --cancel` now replaces the order instead of deleting it. So a missing order has been lost: the lender keeps to it, and writes
  it back.
- **Test:** `tests/e2e/tests/cluster/giving_back.rs`, `a_resize_and_a_drain_outlast_the_loss_of_etcds_data`; seen to fail without the fix.
  An old disk likewise brought back a withdrawn order; each now has a random number, by which the lender knows it
  (`crates/directory/tests/etcd.rs`, `an_old_disk_does_not_bring_back_a_withdrawn_order`).
- **Cost:** orders have a new form in etcd, which earlier versions ignore.
- **Attempts to break it:** a tester's notes: a resize and a drain, a wipe, `drain --cancel` and another wipe, beside two jobs; held, also at efdd73c.
  A tester's notes: Restored an old disk after a resize had been replaced, a drain cancelled and a new resize ordered, and then gave the old orders again. The latest
  always held. A removed quota is not listed.
