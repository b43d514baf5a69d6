# The death of a child that had only synced ended the job

**Status:** mended.

- **Found by:** a test from outside, of [the fix for children's syncs](childs-sync-saves-nothing.md).
- **How it showed:** a child without far memory synced, forked and got SIGTERM. Its own child's next `fork` ended the job with status 78.
- **Cause:** every sync began to intercept faults, and from then on forked children depend on their parent.
- **Fix:** a sync does not begin that in a process that has no far line.
- **Test:** `a_sync_makes_no_child_depend…` in `tests/e2e/tests/durability/syncs.rs`; seen to fail without the fix.
- **Cost:** none.
