# An `exec` in a blip lost the reservation

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** a job that called `exec` while it was cut off for 4 s was refused all memory afterwards. With one lender paused, it lost its room for repair.
- **Cause:** the hold was passed on by a single try, and the notice of the old heap's end, which ends its hold, was repeated until it arrived.
- **Fix:** a lender hears of the old heap's end only once it has passed its share on. The agent tries until the lender answers or is unlisted, for up to `--unreachable-timeout`. Lenders take that command in any session.
- **Test:** `a_reservation_outlasts_execs…` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** meanwhile, lenders that missed the agent's own word keep the old heap.
- **Attempts to break it:** a tester's notes: The hold lasted through 20 execs in a row, and through execs beside a drained, dead, replaced or shrunk lender, and nothing
  leaked. One new bug: beside a silent lender the job was listed twice, and kept its entry, quota and agent after its exit. One old bug: an exec after a lender's loss
  forgets the allowance for that loss.
