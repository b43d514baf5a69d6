# A reservation waited for another job's extra copies

**Status:** mended. In about one run of ten it still waited, by the sums for its margins. It now [does without those](sized-cluster-refuses-a-reservation.md#several-jobs-and-the-last-room).

- **Found by:** a tester of the store.
- **How it showed:** `--reserve` held up the queue for as long as another job stayed hot. Without it, the memory was granted.
- **Cause:** only an allocation [appealed to the others](allocation-refused-for-another-jobs-extra-copies.md) before it gave up.
- **Fix:** so does the next job in the queue, when it finds no room.
- **Test:** `extra_copies_make_way_for_a_reservation` in `crates/cli/src/run/admission/mod.rs`; seen to fail without the fix.
- **Cost:** while a job waits for room, the others lose their extra copies every 30 s, and make them again.
- **Attempts to break it:** a tester's notes: A waiting job did no harm to a running one's data while a lender was paused or restarted, or the waiter killed, and then
  started. Partly broken: in 2 of 22 runs of the finder's script the reservation still waited, in the traced one although the extra copies had gone
  (reservation-still-waits-after-extra-copies-have-gone).
