# A parent's changes stayed local after the room had returned

**Status:** mended.

- **Found by:** a test from outside, of [the fix that keeps them local](synced-snapshot-without-room-ends-the-job.md).
- **How it showed:** in a full cluster a parent overwrote 200 MiB beside a child that had synced. 40 s after the child's exit the idle parent still had 166 MiB, in a budget of 64.
- **Cause:** the keeper withdrew its refusal, but the lines stayed marked as stuck. So the budget went on conceding them, and the janitor saw nothing to evict.
- **Fix:** the keeper then clears that mark on every line without a wire. One that a device holds gets stuck again. The warning of an exceeded budget now names this cause too.
- **Test:** `an_idle_parent_evicts_its_local_changes_once_the_room_has_returned` in `forks.rs`. Without the fix its parent stays at 140 MiB of 48.
- **Cost:** none where there is room. By reading, if only a little room returns, the lines get stuck anew, and the parent may wait for the budget's concession again.
- **What is left:** an `mremap` that is refused for such lines still blames the kernel or a device.
