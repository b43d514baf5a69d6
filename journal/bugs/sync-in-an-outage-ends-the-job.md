# A sync without two lenders ended the job, where it should have failed

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** with two of three lenders paused, a sync ended its job with status 69 if the program held a robust mutex in its heap, and with 78 and "no room" if it had a forked child.
- **Cause:** two kinds of write that a sync waits for could not report to it: the copy of a line that cannot move, and the keeper's copy of a line's old bytes. The keeper also took silent lenders for full ones.
- **Fix:** both report their failure to the running syncs, and leave the line dirty. A failed sync withdraws its requests to the keeper. Without a sync, the keeper ends the job with 69 if lenders are lacking, and with 78 only if room is.
- **Test:** the two tests `…_fails_in_an_outage` in `tests/e2e/tests/durability/syncs.rs`; seen to fail without the fix.
- **Cost:** none.
