# With two racks, a healthy cluster refused arrays that it granted without them

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** ten lenders of 200 MiB in two equal racks refused the fourth array of 210 MiB, at 63% full.
- **Cause:** a standby avoided the rack of the copy that it would join, even while room was being made. So each lender's loss was promised for by four lenders and not by nine, and no promise would move to the other five.
- **Fix:** once room is short, standbys go by weight alone. A promise in the partner's rack endangers nothing: a repair still prefers free room in another rack, and the copies are parted when there is some.
  Dropping *all* ranks of racks after fruitless rounds was suggested. That would have [joined copies](moves-join-copies-in-one-rack.md) for good.
- **Test:** `two_equal_racks_that_are_sized_by_the_rule_grant_large_arrays_and_keep_their_copies_apart` in the simulator, seen to fail without the fix.
- **Cost:** in a nearly full cluster, more repairs land in the partner's rack until the lost lender is replaced.
