# `--replaces` ended a job whose name only began alike

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** of two jobs whose names differed only after 256 characters, the second killed the first.
- **Cause:** names are cut to that length as they are read from etcd, and were compared afterwards.
- **Fix:** `farside run` and `farside cancel` refuse a name or an owner that would be cut.
- **Rejected:** ending a cut name with a hash of the rest. Stored quotas are filed under the plainly cut name.
- **Test:** `a_name_that_would_be_cut_is_refused` in `tests/e2e/tests/supervision/run.rs`; seen to fail without the fix.
- **Cost:** such names must be shortened.
