# An agent that died was not replaced

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after `kill -9` of its agent a job could not `exec` or be cancelled, its later steps were local, and if a step then lost its data, a subshell went on and wrote a wrong total.
- **Cause:** the agent alone had the job's sockets and state, and nobody watched it.
- **Fix:** the gatekeeper starts the agent, [and another when that dies](../../crates/supervisor/src/gatekeeper/restart.rs). It keeps copies of the sockets and [notes](../../crates/supervisor/src/os/checkpoint.rs) of the state, as systemd's store of descriptors does. Messages are framed so that half of one is skipped. The deputy also continues a stopped agent when the job is to end, or a process cannot stop without it.
- **Test:** `agent_restarts.rs`, and `no_subshell_goes_on…` in `endings.rs`.
- **Cost:** three small messages for each program that starts. A job in the queue has a gatekeeper already. A successor comes after 0.1 s, and lacks the last second of the figures.
- **Not chosen:** letting each program call the new agent. One that has changed its user, entered a sandbox or used up its descriptors could not. Nor does the state go in the commons: any process of the job could there make a heap's number, and so its key, be used twice.
- **With the gatekeeper killed too,** the job ends with 78, and at first a subshell still went on. Now one of its steps [stops and kills the others](../../crates/shelter/src/others.rs) (`no_subshell_goes_on_if_the_gatekeeper_has_died_with_the_agent`). Looking only once whether the agent had gone lost a race.
- **Left:** if the gatekeeper is stopped too, nobody completes a stop (`tests/bugs/stop-needs-the-agent`).
