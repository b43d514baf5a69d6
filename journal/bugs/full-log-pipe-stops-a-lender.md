# A lender whose log nobody read stood still

**Status:** mended.

- **Found by:** a tester who followed up [the same bug in jobs](full-stderr-pipe-stops-repair.md).
- **How it showed:** with its standard error a full pipe, a lender answered pings but no failed pull, so a job hung with one copy. It ignored `SIGTERM` too.
- **Cause:** its threads wrote the log themselves, and waited.
- **Fix:** as for jobs: one thread writes the log, and no other waits for it.
- **Test:** `a_lender_whose_log_nobody_reads_lends_and_stops` in `tests/e2e/tests/cluster/giving_back.rs`; without the fix that lender never registers.
- **Cost:** lines of the log are lost while its reader stands still.
- **Attempts to break it:** a tester gave the lender a terminal that nobody reads, and stopped it. That held.
  A tester's notes: Four lenders logged to a full pipe, a full socket, a stopped terminal, /dev/full, and a closed, a non-blocking and a slow pipe, while one was killed
  and one drained under load; the job finished and all stopped, with efdd73c's writing thread and with 274db6a's poll. A terminal with room for a few characters blocks
  274db6a's lender, and not efdd73c's (polled-log-blocks-on-a-terminal).
