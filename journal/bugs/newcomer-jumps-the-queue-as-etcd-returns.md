# A reservation that came just as etcd returned got ahead of the queue

**Status:** mended.

- **Found by:** the author of [the first fix](queue-is-shuffled-by-a-pause-of-etcd.md) for the queue, by reading.
- **How it showed:** it started while the older ones had yet to register again.
- **Cause:** only those who had seen the outage waited for the others; and after etcd had lost its data a newcomer's revision was lower than their places.
- **Fix:** whoever registers again first leaves a mark that lasts 3 s, and nobody takes a place or a turn while it is there. A job takes its place behind all that were submitted before it.
- **Test:** `a_reservation_that_comes_just_as_etcd_returns…` in `tests/e2e/tests/supervision/scheduling.rs`, seen to fail without the fix; `newcomers_queue_behind…` in `crates/directory/tests/etcd.rs`.
- **Cost:** one more key in etcd. The queue stands still for 3 s whenever any lender or job has to register again.
- **Attempts to break it:** a tester's notes: The order held with newcomers that started as etcd returned, with and without its data. But one lender whose connection to
  etcd is reset every 2 s stops the whole queue (find: [one-flaky-member-stops-the-queue](one-flaky-member-stops-the-queue.md); new with this fix).
