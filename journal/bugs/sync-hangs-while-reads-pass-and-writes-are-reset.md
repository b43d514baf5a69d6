# A sync hung while the job's link passed reads and reset large writes

**Status:** mended.

- **Found by:** a tester who followed leads from reading the code.
- **How it showed:** with more threads than cores, a sync neither returned nor failed for ten times `--unreachable-timeout`.
- **Cause:** a request forgot its lost connections whenever its lender replied to anything on the channel, such as another thread's read.
  The rule: only what gives a request reason to hope may restart its timeout.
- **Fix:** a reply restarts the count only if it was to a request in the same direction and at least as large, or to an older one on the lost
  connection. That also covers large reads beside small ones. A loss is not counted if the connection answered others while the request
  waited on it; without that exception, the simulator's crowded lenders ended one job in 125.
  That excuses 64 losses in a row and no more, or a large write that always finds small ones ahead of it would never be given up.
- **Test:** the store's `faults`: `a_write_that_cannot_pass_fails_although_reads_and_small_writes_pass_beside_it`, and the dispatcher's `a_large_write_that_always_finds…`; seen to fail without the fix.
- **Cost:** a lender that passes only small requests is now given up like one that passes none. None in speed expected; not measured.
- **Attempts to break it:** a tester's notes: Reset every connection after a random 1, 2 or 3 MB on average, with a timeout of 10 s, to see whether jobs that used to get
  through are now given up. A plain writer passes at 2 MB and fails at 1 MB, as before. At 1 MB a tuned scatter failed its sync in 2 of 25 runs, against 0 of 25 before,
  which is too few to tell.
