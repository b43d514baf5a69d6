# A heap that ended in a blip was kept for an hour

**Status:** mended.

- **Found by:** a tester of the core.
- **How it showed:** a job exited while its machine was off the network for 25 s, and its memory stayed taken.
- **Cause:** the agent took silence from etcd and all lenders for a cluster that had been shut down, and gave up.
- **Fix:** only refused connections show that.
- **Test:** `a_report_is_repeated_while_the_network_is_unreachable` in `crates/cli/src/run/agent.rs`; seen to fail without the fix.
- **Cost:** if a whole cluster is switched off, the agents of its jobs live for another hour.
- **Attempts to break it:** a tester's notes: The finder's case passes. If etcd is down as well, the lenders are told only once, so the memory comes back only with etcd;
  that is old.
