# A running orphan that was cut off from etcd lost its heap

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a program synced, forked and exited. Its job could not reach etcd for `--job-grace`, and another job was given its memory.
- **Cause:** an idle orphan had no connection to any lender. They called its agent, but counted only one that was stopped.
- **Fix:** an agent answers with its job's id, and that counts as life. And the guardian keeps a connection to one lender with a copy, for an agent that is dead or cannot be called.
- **Test:** `an_idle_orphan_needs_no_lease…` in `leases.rs`, and `a_running_agent_shows…`.
- **Cost:** the guardian reads 64 bytes a second for each such heap.
