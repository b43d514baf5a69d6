# After a lender had been resized, the first crash ended a job

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** with one of four lenders of 128 MiB resized to 32, a job was granted 190 MiB where 144 could be repaired. A second engineer found it, while attacking [the fix that caused it](graceful-lender-stop-refuses-allocations.md).
- **Cause:** a lender that offered less than it once had counted as lost for the job's whole life, so the job did without standbys. Only a lender that has left may be an excuse for that.
- **Fix:** a lender that has shrunk, or is shrinking, and still offers something has not left, and what it gave back is no longer missed.
- **Test:** `a_lender_that_shrinks_is_no_excuse…` in the store's simulator; seen to fail without the fix. It replaces the case `shrink` of `however_a_lender_leaves…`, which demanded the
  bug; the finder proposed that.
- **Cost:** after a resize a job is refused sooner than after a crash, as it was at 7f4d0a7.
- **Attempts to break it:** Its finder tried ten variants at f9d4024: after a restart, without room to finish, on two hosts, on unequal lenders. One broke it: of three lenders of 128 MiB,
  one was restarted and another then resized to 32. The job got 80 MiB, and the first crash ended it. The allowance fell by only half of what was given back. The hole is mended too, and `a_lender_that_was_replaced_long_ago…` holds it.
  At 4cb1bb9 the finder reran all ten and both reproducers, and no job ended.
