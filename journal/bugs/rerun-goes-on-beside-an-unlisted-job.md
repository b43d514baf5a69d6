# A rerun went on beside a job that etcd had lost

**Status:** mended.

- **Found by:** reading. [The first fix](job-admitted-before-etcd-has-caught-up.md) had left it.
- **How it showed:** etcd was restored while a job and its lenders could not reach it. The rerun started, and both ran.
- **Cause:** the rerun waited for 15 s at most. It also asked only two lenders which jobs there were, although a job connects only to those that it uses.
- **Fix:** it asks every lender of the roster, at each look. It waits, and says so, for as long as an unlisted job is connected to one. `--reserve-timeout` ends that wait with status 75, where it used to let the rerun go on.
- **Test:** `a_rerun_waits_as_long_as_it_takes_for_an_unlisted_job_that_is_running` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** one call to each lender for each rerun, and a second if one is silent. An unlisted job has no name, so it holds up every rerun.
- **Not chosen:** waiting also for jobs that only hold memory, since a dead one would stop all reruns for good. And having lenders hand their copies of the entries to the rerun: the old job hears its order only through etcd, so it would still run on.
- **What cannot be seen:** a job that is cut off from etcd and from every lender that the rerun can ask. It ends when it next reaches etcd.
