# A job ended if the lenders had no room for a snapshot's old bytes

**Status:** mended, as far as there is memory anywhere.

- **Found by:** reading; it had been written off as a limit.
- **How it showed:** status 78, 10 s after a parent had begun to overwrite its heap beside a child, in a full cluster.
- **Cause:** old bytes could be kept only on the lenders.
- **Fix:** the guardian [takes the heap's snapshots into its own memory](../../crates/supervisor/src/guardian/rescue.rs), and the job says that it is beyond its budget.
  If they would take over half of the machine's spare memory, or if a child has synced, [the parent's new bytes stay local](synced-snapshot-without-room-ends-the-job.md) instead.
- **Test:** `snapshots_become_local_if_the_lenders_have_no_room_for_them` in `tests/e2e/tests/processes/forks.rs`. Its case used to demand the status 78.
- **Cost:** that local memory. The wait of 10 s remains.
