# After a restore of etcd, lenders that had left in good order counted as lost hosts

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** etcd was restored from a backup that was older than two lenders' restarts, beside a dead job. `status` said for good that nothing was known of data out of reach, although every slab had two copies.
- **Cause:** the backup brought the old lenders back among those that may hold data. The living lenders wrote back only what etcd had lost, never what it had wrongly regained.
- **Fix:** a lender strikes off again any for which it knows a farewell, and takes it off the roster. Only an empty lender leaves a farewell, and it never lends again.
  Remembering the strikes themselves would be unsafe: a lender that was struck off may have put itself back.
- **Test:** `a_restored_etcd_does_not_bring_back_lenders_that_have_left_in_good_order`.
- **Cost:** each lender looks up the holders in its farewells when the list changes.

That also ends the leases which the backup gives such lenders, for whose 10 s a new job could take them as witnesses. A lender that had crashed keeps its restored lease for those 10 s, as it does after the crash itself.
The job replaces it when the lease has lapsed.
