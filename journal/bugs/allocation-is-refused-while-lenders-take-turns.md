# An allocation that waits for the lenders' restart is refused in the middle of their turns

**Status:** open. Its reproducer is `tests/bugs/allocation-is-refused-while-lenders-take-turns`.

**Found by:** a test from outside of [the restart of all lenders](restart-of-all-lenders-refuses-an-allocation.md).

**Severity:** CRASH of healthy jobs (BROKEN PROMISE). No data is lost. It is what 14f80b7f set out to mend, and remains unless the first successors alone have the room.

**Promise:** 128 (a job gets what it has reserved), and daily-work.md: "If a job needs more memory, its allocation waits".

**How it shows.** Four lenders of 128 MiB get SIGTERM together, and each is started again 2 s after its exit. A job with `--reserve=140MiB` has 64 MiB and asks for 64 more. It waits, the lenders take turns, and then it gets `MemoryError`, two seconds before all four are back. Two forms:
1. The last old lenders leave while one successor is in service: "two copies need two hosts, and the lenders ... are on one".
2. A second successor joins, and the drains fill both at once: "the lenders have no room" (six lenders, 200 of 250 reserved MiB in use, 32 more asked).

The test in restarts.rs misses it: its whole heap fits one lender, and its restarts take no time.

**Who meets it.** Any restart of all lenders under a heap that is larger than a lender or two.

**Cause.** `Peers::awaits_restarts` (crates/store/src/protocol/coordinator/peers.rs:371) needs `is_cut_off()` and a lender that is stopping and still up. Form 1 ends the second condition, form 2 the first. `lacks_only_a_host` (rearranging.rs:314) then lets it be refused.

**Cure.** Wait, whatever the number of hosts in service, while any lender is stopping, and while one that left when stopping has no successor at its address (for a bounded time, say 2 min). Drop `is_cut_off()` for that branch in both functions.
`is_stopping` is true of `farside drain` too, whose lender never leaves, so a real stop needs a flag of its own (the lender's "out of time", or its deadline), or a full cluster with a drained lender would wait for ever.
