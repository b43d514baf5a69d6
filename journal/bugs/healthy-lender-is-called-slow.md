# A healthy lender was called far slower than the others

**Status:** mended.

- **Found by:** the differential fuzzer's seed 81002, under a load average of 200. That run was not reproduced: five jobs beside ten spinning processes on two cores named no lender, before the fix or after.
- **Cause:** lenders were [compared](../store-slow-lenders.md) by their time for each byte. Where round trips are slow, as on a crowded machine, a lender that gets a job's small requests then seems many times slower than those that got its large ones.
  And a reply that lay unread while the job was busy counted against its lender, for up to 20 ms each time.
- **Fix:** a lender lags only if its round trips also take three times the median. Requests that are in flight together count as one trip. Time in which a channel was left alone counts only against lenders that are still silent.
- **Test:** `no_lender_is_called_slow_for_getting_the_small_requests…` in `crates/store/tests/faults/slowness.rs`, and a unit test in `pace.rs`. The fuzzer fails on that notice. Unread replies have no test.
- **The second cause:** eight jobs on four cores showed lags of 4 to 13 ms a round trip, against lenders whose figures were old, or from a moment with a free core. That is the scheduler's noise.
  The store's thread now notes how late it wakes, and a lender lags only if its round trips take over eight times the longest recent delay. The test in `pace.rs` has the figures of that run.
- **The slow lender that was not left** (the simulator's seed 720377): while its queue of relayed writes drained, one period without a lag acquitted it, and the relays filled the queue again. Such periods now count neither way,
  and a doubt lasts until the count is back at nought. 2,000 seeds pass, and `a_lone_slow_lender_is_always_left` is no longer an expected failure.
- **Cost:** a job on crowded cores does not leave a lender whose round trips take under 200 ms. A lender on a crowded machine of its own is still named, rightly.
- **The slow lender's partner** (the simulator's seed 22695): a relayed write counts against both of its lenders. Such periods neither convict nor acquit, but their figures stayed in the running means, which only halve in each period.
  When the slow lender died, its partner was awaited for 754 ms, less than most others, and was convicted on the 3 s that it had shared. The first guess, that the dead one's wait was cut short, explains only one of the two further lags that this takes.
  Now a doubted lender's figures are forgotten after each period with a shared wait. The test is `the_partner_of_a_slow_lender_is_not_convicted…` in `pace.rs`.
- **That fix first delayed a true conviction** (seed 2001655, one of 2,000 fresh ones). The forgotten means began again from zero, so a lender's first period of its own counted for half, and acquitted one that was awaited all the time.
  It was found slow after 27 s, too late for the story. That period now counts in full: `a_doubted_lender_that_is_awaited_all_the_time…` in `pace.rs`.
