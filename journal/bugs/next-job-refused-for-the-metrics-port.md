# A job was refused because the last one's agent still had the metrics port

**Status:** mended.

- **How it showed:** in a script of `farside run --metrics` steps, 3% ended with 78, "Address already in use"; all, if etcd was slow.
- **Found by:** a tester of the operator's tools.
- **Cause:** the agent kept the port until it had reported the exit, and the next agent tried only once.
- **Fix:** the port is given up when the job's process ends, and binding is tried for 5 s.
- **Test:** `tests/e2e/tests/cluster/operating.rs`, `the_next_job_gets_the_metrics_port_while_the_agent_of_the_last_waits_for_etcd`; seen to fail without
  the fix.
- **Cost:** a port that is really taken is reported 5 s later.
- **Attempts to break it:** a tester's notes: only read the change and reran the first reproducer; held.
