# A restored etcd brought back an ended job's reservation

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after a restore, new jobs waited in an idle cluster, which held 660 MiB for a job that had ended since the backup.
- **Cause:** the holds of every listed job were made again, even from nothing.
- **Fix:** only if some lender has the job's account, or its agent is found running or stopped.
- **Test:** `a_restored_etcd_does_not_bring_back…` in `etcd_lists.rs`, seen to hang without the fix.
- **Cost:** a call to the agent of each job that no lender knows.
- **Later:** those calls were made one after another, so each silent machine added seconds to every try. They are now made together. See `the_agents_of_such_jobs_are_called_together`. Its first form also passed with the calls made in turn, for a reason that was not found. It now demands three calls at once, and fails without the fix, 3 times of 3.
