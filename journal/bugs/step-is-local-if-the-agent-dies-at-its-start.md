# A step ran locally if the agent died at its start

**Status:** mended.

- **Found by:** a test from outside, aimed at an earlier fix.
- **How it showed:** once in about 70 kills of the agent, a step ran in local memory and its sync failed.
- **Cause:** a call that had been accepted died with the agent, and the step took that for a refusal.
- **Fix:** a step or a worker calls up to four times. 144 kills then left none local.
- **Test:** `a_child_that_is_hung_up_on_calls_again` in `invitation.rs`.
- **Cost:** a step that is refused, as when all seats are taken, calls four times.
