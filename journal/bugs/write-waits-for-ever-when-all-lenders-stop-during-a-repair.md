# A job's writes wait for ever when all lenders are restarted during a repair

**Status:** open. Its reproducer is `tests/bugs/write-waits-for-ever-when-all-lenders-stop-during-a-repair`.

**Found by:** a test from outside of [the restart of all lenders](restart-of-all-lenders-refuses-an-allocation.md).

**Severity:** HANG (a deadlock). No data is lost. b145d9d3 has it too; 14f80b7f mended it only for allocations.

**Promise:** daily-work.md, "restart them all at once"; 69 has a write wait for a second host, which a restart should bring.

**How it shows.** One of two lenders crashes and returns. While its repair is half done, both get SIGTERM, and each would be started again at its exit. The repair stops there. The job's writes to the slabs with one copy wait for a second host, and both lenders stay for the job. Nothing had moved 50 s later (3 of 3 runs, with stop timeouts of 4 and 10 s). After a finished repair the same job ends well.
A random run on three lenders ended in a like state for over three minutes, after a second restart soon after the first.

**Who meets it.** A restart of all lenders, while a repair that outlasts the stop timeout is under way: a restart that is issued twice, or one after a crash.

**Cause.** The half-repaired lender could leave, as the other has every slab, but that one is out of time and does not count (crates/lender/src/repair/rounds.rs:101). Only a waiting allocation sends `AwaitSuccessor` (`await_second_host`, crates/store/src/protocol/coordinator/rearranging.rs:323); a waiting write or sync does not.

**Cure.** Also send `AwaitSuccessor` to the stopping lenders, each `SLOW_PERIOD`, while a slab has one copy and no lender to take a second (the state that events.rs:114 reports). If every lender has a true last copy, none can go even then, and the repair would have to go on between stopping lenders.
