# An `exec` while etcd was down ended the job

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the job stood still for `--unreachable-timeout`, and ended with status 78.
- **Cause:** the agent registered the new heap before it let the program start. A running job must need nothing from etcd.
- **Fix:** it registers in the background, and tells the lenders itself to free the old heap (`Reclaim`). It does the same at an exit if etcd does not answer.
- **Test:** `leases.rs`, `an_exec_needs_no_etcd…`; seen to fail without the fix.
- **Cost:** a new command on the wire. Each `exec` makes a connection to every lender, and waits up to a second for a silent one.
- **Attempts to break it:** A second engineer let two jobs with far data, one with a reservation, go from Python to tuned clients while etcd was away
  (`exec-without-etcd`, which failed before the fix); found nothing.
