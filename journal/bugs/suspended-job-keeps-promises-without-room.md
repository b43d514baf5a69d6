# The room for repair did not return to a full cluster while a job was suspended

**Status:** mended, where that needs no copy to move.

- **How it showed:** one of five full lenders was killed and replaced by an empty one. `farside status` went on saying that 80 of a suspended job's 114 MiB had no room for
  their repair, although the empty lender could have promised it all. Running jobs beside it went without standbys too.
- **Cause:** a repair takes room that its lender has also promised against other losses. A job then moves its promises off that lender. The
  [caretakers](../lender-caretakers.md) took any promise for a good one, and an overpromised lender makes no new ones for anybody.
- **Fix:** caretakers judge a promise as the job does. One on an overpromised lender is replaced, and kept until then.
- **What is left:** caretakers move no copy to make room. On five lenders of 128 MiB, 0 to 6 MiB stayed without a standby after each restart.
  On six, two to a host, it was up to 116 MiB, probably because the empty lender cannot stand by for a copy whose partner is on its host. `farside status` says so.
- **Test:** `the_room_for_repair_returns…`, in the simulator and in `tests/e2e/tests/durability/suspension.rs`; both were seen to fail without the fix.
- **Cost:** none while the cluster has its room.
- **Found by:** a tester of the caretakers.
- **Attempts to break it:** none yet by anyone but its author.
