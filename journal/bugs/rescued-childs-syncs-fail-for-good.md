# A child whose snapshot had become local could never sync

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `EIO` from every sync, in a healthy cluster with room.
- **Cause:** nothing put the lines that the guardian had rescued back on the lenders.
- **Fix:** the guardian sends them to the agent, which saves a copy for that child, as for a local one.
- **Test:** `syncs.rs`, `a_child_saves_a_snapshot_that_has_had_to_become_local`; seen to fail without the fix.
- **Cost:** each such sync sends all of those lines, and each child needs room for its own copy.
