# A reservation waited for another job's extra copies

**Status:** mended.

- **Found by:** a tester of the store.
- **How it showed:** `--reserve` held up the queue for as long as another job stayed hot. Without it, the memory was granted.
- **Cause:** only an allocation [appealed to the others](allocation-refused-for-another-jobs-extra-copies.md) before it gave up.
- **Fix:** so does the next job in the queue, when it finds no room.
- **Test:** `extra_copies_make_way_for_a_reservation` in `crates/cli/src/run/admission/mod.rs`; seen to fail without the fix.
- **Cost:** while a job waits for room, the others lose their extra copies every 30 s, and make them again.
- **Attempts to break it:** none yet by anyone but its author.
