# A replacement was counted beside the dead lender

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** after one of four lenders was replaced, a job was granted a third more than could be repaired, and a later crash failed its sync.
- **Cause:** a job may have what the whole cluster ever could. The newcomer answered before the death was noticed, so the whole had five lenders, which never served together.
- **Fix:** a newcomer counts once every lender has answered after it came.
- **Test:** `a_replacement_does_not_count_beside…` in the store's simulator; seen to fail without the fix.
- **Cost:** a lender that joins less than a heartbeat before another is lost counts as its replacement. One test had relied on that, and [was changed](../changed-tests.md).
- **Attempts to break it:** a tester's notes: After a join and a crash 3 s later on 5 and 40 lenders, and after rolling restarts and a crash, a job got exactly as much as
  before the change. Nine random runs near the limit (96 faults, five with the seed that had failed) held.
