# A repair that moved no data held writes far beyond the timeout

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** suspected by reading, and reproduced. A lender died, and the source of the repair shook hands but delivered nothing large. By calculation the timeout began after 25 minutes.
- **Cause:** the target doubled its patience five times, the job doubled it four times more, and the first four failures did not count. The rule: `--unreachable-timeout` bounds a wait without progress.
- **Fix:** a pull carries a limit on its silence in all: a quarter of the timeout or 30 s, whichever is less, but more where answers or the source are slow. Every failed repair counts, the first four up to that limit.
- **Test:** `a_write_fails_if_its_repair_shakes_hands_but_moves_no_data` in `crates/store/tests/faults`; seen to fail without the fix.
- **Cost:** a new field, in version 12 of the protocol. With a short timeout, a source that is silent for long is tried anew rather than waited for.
- **Attempts to break it:** a tester's notes: With one lender dead and nothing large leaving the other two, the sync failed, and all was right after the cure. The wait is
  bounded, but longer than the timeout: 32 s for timeouts of 5 to 12 s, 36 s for 30 s and 99 s for 60 s (before the copies were carried, 51 s for 8 s).
