# `fopen` failed with `ENOMEM` if the program's allocator had to move the break

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** 38 of 1,000 calls failed, in an empty cluster.
- **Cause:** as for [the arena](arena-mapped-during-fopen-stays-local.md): `sbrk` is refused inside the runtime.
- **Fix:** the same.
- **Test:** `an_allocator_may_move_the_break_during_fopen` in `tests/e2e/tests/memory/callers.rs`; seen to fail without the fix.
- **Cost:** none.
