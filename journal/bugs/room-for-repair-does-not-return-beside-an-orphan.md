# Once a forked child's parent has gone, the room for its repair does not return

**Status:** mended. Its reproducer is `tests/bugs/room-for-repair-does-not-return-beside-an-orphan`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** "The room for repair returns when the capacity does" (`tests/promises/checks.md`). Jobs "set room aside again as soon as there is some" (`docs/operating/failures.md`).

**How it shows.** Five unequal lenders on five hosts are full. One job's parent has exited, and its child runs on. A lender dies, is repaired, and returns empty. 4 to 32 MiB stay without room for repair, and `survives` stays empty. 6 of 9 runs, within four restarts. If the parent stays, ten restarts pass. No later repair was seen to fail.

**Who meets it.** Daemons and detached workers in a nearly full cluster. The open bug `suspended-job-regains-no-room-for-repair` needs shared hosts and a suspended job, and ends when that wakes. This one lasts as long as the child.

**Cause** (*inferred*). An orphaned heap has no coordinator, and its caretakers move no copy for a standby's sake (`crates/lender/src/caretaker/slab.rs`).

**Fix.** The heap has [an owner](../orphaned-heaps-have-an-owner.md), which makes room and helps other jobs to, as its process did.

**Test.** The reproducer, which `tests/bugs/check long` runs; the simulator's story `orphaned`; and `an_orphaned_heap_is_repaired_and_given_standbys_without_the_caretakers` in `orphans.rs`.
