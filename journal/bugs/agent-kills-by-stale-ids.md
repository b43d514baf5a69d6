# An agent could kill a stranger by an ended process's id

**Status:** mended.

- **Found by:** that was not recorded. [The guardian](guardian-kills-strangers.md) had made the same mistake.
- **How it showed:** no run is known to have shown it.
- **Cause:** when Farside ends a job, the agent stops the other processes, and kills them by their ids up to 15 s later. One that ended just before it could be stopped stayed on that list.
- **Fix:** ended processes are dropped from the list, last just before the kill.
- **Test:** `a_process_that_has_ended_does_not_stay_among_the_stopped` in `crates/cli`. Seen to fail without the fix.
- **Cost:** none.
