# The loss of a rack that was said to be survived stopped the job

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a rack of three hosts was lost with etcd. The job repaired everything on the other two, and then stood still.
- **Cause:** the larger rack had over half of the witnesses.
- **Fix:** no rack gets over half.
- **Test:** `the_largest_of_unequal_racks_is_not_needed…`; the plant `one-rack-has-most-witnesses`.
- **Cost:** fewer witnesses where racks are unequal.
