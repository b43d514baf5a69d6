# A backtrace passes for a guard on the depth

**Status:** mended.

- **Found by:** a test from outside of the fix that caused it.
- **How it showed:** a check whose failure would walk the frame pointers kept a whole program from being tuned, and it ran 78 times as slowly. So did random numbers that were seeded with the address of a variable.
- **Cause:** any ordered comparison that a place on the stack flowed into counted as a guard.
- **Fix:** values are not followed round a loop, and a frame that is compared with what it points to is no guard. It is still a guess, and either mistake remains possible.
- **Test:** `a_backtrace_is_no_guard` in `sameness.rs`, which fails without the fix. The seeded case has none.
- **Cost:** none.
