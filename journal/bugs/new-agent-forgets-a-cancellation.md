# A new agent forgot a cancellation, and a background script

**Status:** mended.

- **Found by:** a test from outside, aimed at an earlier fix.
- **How it showed:** if the agent died during a cancel's grace, `cancel` succeeded and local steps went on writing. If it died between two steps of a script that had outlived the first process, the job ended under that script.
- **Cause:** neither fact was in [the notes](dead-agent-is-not-replaced.md), and the successor closed the job before it had read the order.
- **Fix:** both are noted, the order with the time of the kill.
- **Test:** `a_successor_carries_a_cancellation_out` and `and_keeps_a_script…` in `agent_restarts.rs`.
- **Cost:** none.
