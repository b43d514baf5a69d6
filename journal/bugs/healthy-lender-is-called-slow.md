# A healthy lender was called far slower than the others

**Status:** open; one cause is mended.

- **Found by:** the differential fuzzer's seed 81002, under a load average of 200. That run was not reproduced: five jobs beside ten spinning processes on two cores named no lender, before the fix or after.
- **Cause:** lenders were [compared](../store-slow-lenders.md) by their time for each byte. Where round trips are slow, as on a crowded machine, a lender that gets a job's small requests then seems many times slower than those that got its large ones.
  And a reply that lay unread while the job was busy counted against its lender, for up to 20 ms each time.
- **Fix:** a lender lags only if its round trips also take three times the median. Requests that are in flight together count as one trip. Time in which a channel was left alone counts only against lenders that are still silent.
- **Test:** `no_lender_is_called_slow_for_getting_the_small_requests…` in `crates/store/tests/faults/slowness.rs`, and a unit test in `pace.rs`. The fuzzer fails on that notice unless it is told to expect it, as in `make test`. [Its strict run](../../tests/bugs/healthy-lender-is-called-slow/run) is an expected failure. Unread replies have no test.
- **What is left:** a lender that a crowded machine starves three times as much as the others, for four seconds, is still named. So may be one that alone is in use when the machine turns crowded, as the others' figures are then old.
