# A forked child's sync fails during a moving repair, if its target has had the slabs before

**Status:** mended. Its reproducer is `tests/bugs/childs-sync-fails-at-a-second-repair-to-one-lender`.

**Found by:** a test from outside of [the waits that count bytes](../store-waits-count-bytes.md).

**BROKEN PROMISE**, and a regression of 8c5ffe6f.

**The promise.** 10: one lender's loss never fails a sync, however slow the links. 11: a sync waits for all repairs.

**How it shows.** Three lenders at 6 MiB/s, 64 MiB inherited, `--unreachable-timeout=5s`. Lenders a, c and a are paused in turn, each for one repair of 11 s.
The child's sync outlasts the first two repairs. In the third it fails with `EIO` ("the heap that this process has inherited is not on two lenders that answer"), while the repair moves as fast as before.

**Who meets it.** A long-lived forked child that syncs, when slabs are repaired onto a lender to which the guardian has seen them copied before, and that takes longer than the timeout.

**The cause.** `crates/supervisor/src/guardian/copies.rs:246-248` keeps the highest `arrived_bytes` for each lender and slab for the heap's whole life. After one complete copy that is the slab's size,
so a later copy to the same lender never raises the sum, and `has_outlasted` (`reads.rs:143`) sees a standstill. The old rule, that fewer unsaved slabs begin the timeout anew, covered this and was removed.

**The fix.** Once a copy is seen complete, its count is banked and its mark forgotten. A repair that keeps failing still counts only once. The old rule is back beside that, for a copy that begins and ends between two looks. It costs nothing.
