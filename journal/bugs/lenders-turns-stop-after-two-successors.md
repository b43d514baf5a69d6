# After a restart of all lenders the turns stop at the second successor, and reserved memory is refused for good

**Status:** open. Its reproducer is `tests/bugs/lenders-turns-stop-after-two-successors`.

**Found by:** a test from outside of [the restart of all lenders](restart-of-all-lenders-refuses-an-allocation.md).

**Severity:** HANG of the restart, and BROKEN PROMISE for as long as the job runs. No data is lost.

**Promise:** 128; daily-work.md ("the lenders leave in turns"); the journal's "The successors then take the repairs, and the rest follow".

**How it shows.** Eight lenders of 128 MiB get SIGTERM together under a job with 260 of 360 reserved MiB. Its allocation of 24 MiB waits, three lenders take turns, and it is granted. The successors are then filled to 128 MiB by the drains.
The other five stay for good ("staying past --stop-timeout", "no other lender in reach has room"), although every slab has two copies. Every later allocation, within the reservation, is refused, 20 and 40 s later too. A program that retries waits for lenders that wait for its end.
With six of the eight restarted, no turn is ever taken, and the first allocation is refused as well (`case.py 6`). Also seen with six lenders: four stayed.

**Who meets it.** Any cluster whose data does not fit, twice, on the two or three lenders that return first: so nearly every real one. Ansible's batches give the six-of-eight form.

**Cause.** `AwaitSuccessor` is sent only while fewer than two hosts are in service (`awaits_restarts`, crates/store/src/protocol/coordinator/peers.rs:371; `lacks_only_a_host`, rearranging.rs:314), and a lender forgets it at each look (`mem::take`, crates/lender/src/repair/rounds.rs:99).
From two hosts on, the out-of-time lenders again count on none of each other's copies.

**Cure.** As for allocation-is-refused-while-lenders-take-turns: an allocation that lacks room waits and sends `AwaitSuccessor` while any lender is really stopping, however many hosts serve.
To finish the restart without an allocation, let a lender that has stayed also take turns once it sees that a lender which was stopping with it has been replaced: that shows a restart, not a stop.
