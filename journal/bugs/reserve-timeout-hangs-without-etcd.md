# A job outlasted its `--reserve-timeout` while etcd was down

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** with a timeout of 4 s it was still there after 44.
- **Cause:** the agent repeated the notice of the exit for an hour before it sent the refusal. Each call to a silent etcd also took 5 s or more of its own.
- **Fix:** the refusal goes after one try, and the agent closes the job's standard error. The timeout counts from the submission, and is the deadline of all calls to etcd.
- **Test:** `a_reserve_timeout_passes…` in `etcd_lists.rs`. It hangs without the fix.
- **Cost:** a call gets 2 s even after the deadline, so that a timeout of 0 still allows one try. Silent lenders [could add their own seconds](silent-lenders-outlast-reserve-timeout.md) to the last try.
