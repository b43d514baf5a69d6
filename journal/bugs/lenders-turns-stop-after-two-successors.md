# After a restart of all lenders the turns stopped at the second successor

**Status:** mended.

- **Found by:** a test from outside of [the restart of all lenders](restart-of-all-lenders-refuses-an-allocation.md).
- **How it showed:** eight lenders of 128 MiB got SIGTERM together under a job with 260 of 360 reserved MiB. Three took turns for its allocation, and the drains filled their successors. The other five stayed for good, and every later allocation was refused.
  With six of the eight restarted, no turn was ever taken.
- **Cause:** a job asked for turns only while fewer than two hosts were in service, and lenders took none unasked.
- **Fix:** an allocation [asks however many hosts serve](allocation-is-refused-while-lenders-take-turns.md). And a lender takes turns unasked once [one that was stopping with it has a successor](../../crates/cli/src/commands/lend/restart.rs), which shows a restart and not a stop.
  It does so only after its drain has stood still for five seconds, since a drain keeps two copies and a turn does not.
- **Test:** `only_the_successor_of_a_lender_that_was_stopping_shows_a_restart`; on real processes, `tests/bugs/lenders-turns-stop-after-two-successors`.
- **Cost:** in such a restart some data has one copy for a while, even of jobs that need nothing.

A successor is known by its address. Lenders that come back at new ones take turns only for a job that waits.
