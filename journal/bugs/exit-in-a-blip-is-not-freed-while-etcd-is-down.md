# An exit in a blip was not freed while etcd was down

**Status:** mended.

- **Found by:** a tester of the core, as a lead, and one of the cluster's fixes.
- **How it showed:** a job was killed while its machine was cut off and etcd was down. Its memory stayed taken until etcd returned.
- **Cause:** the agent told the lenders once, and repeated only its report to etcd.
- **Fix:** it also repeats its word to each lender that has not answered.
- **Test:** `a_job_that_dies_while_it_is_cut_off…` in `tests/e2e/tests/cluster/leases.rs`; its finder's script failed without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's case passes. A job killed beside a paused lender without etcd gave its memory back, execs without etcd harmed
  neither the new heap nor another job's, and the agents left with the cluster. It held.
