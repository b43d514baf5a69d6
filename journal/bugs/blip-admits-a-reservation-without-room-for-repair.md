# A blip let a reservation in without room for repair

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** the smallest of three lenders was out of reach for 2 s. A waiting job started as if there were two, and the next crash ended it.
- **Cause:** [an earlier fix](unreachable-lender-blocks-the-queue.md) left silent members out. The rule: a lender's absence must never raise a bound.
- **Fix:** a silent member counts, with no room. With one that drains, all heaps must fit both with it and without it.
- **Test:** `a_reservation_is_not_granted_because_the_smallest…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** while one of three lenders, or the only one of a second host, has its lease and does not answer, no reservation is granted.
- **Attempts to break it:** a tester's notes: The largest reservation that is granted was the same as before the change on 2, 3, 4 and 40 lenders, also with one drained,
  at size 0, dead, back or shrunk. While a second host's only lender is out of reach the queue waits, as the cost says, and it moves once that lender answers.
