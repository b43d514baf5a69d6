# Silent lenders kept a job beyond its `--reserve-timeout`

**Status:** mended.

- **Found by:** reading. [The first fix](reserve-timeout-hangs-without-etcd.md) had left it.
- **How it showed:** with all lenders paused, a timeout of 1 s took 10. With the job's agent stopped, it never passed.
- **Cause:** only the agent kept the time, between its tries. A try has up to eight rounds of calls, each with a limit of its own.
- **Fix:** `farside run` keeps the deadline too, while it waits for the agent's verdict. Its exit continues a stopped agent, which takes the job off the lists. The agent of a rerun that has been given up ends no job.
- **Test:** `a_reserve_timeout_passes_while_the_lenders_or_the_jobs_agent_are_paused` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** the last try gets 5 s, so that a timeout of 0 allows one beside a silent lender. A slower try no longer succeeds.
- **Not chosen:** passing the deadline to every call. The next call to be added would lack it, and a stopped agent keeps no time.
- **Elsewhere:** a lender's last three calls to a silent etcd came on top of its `--stop-timeout`, and a drain's calls on top of its `--patience`. Both now give the directory their deadline.
  `a_lenders_stop_timeout_ends…` was seen to fail without that. The drain has no test, as only its time differs.
