# A step or worker that began during a restart of several lenders was refused at once

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** one of two racks was restarted, and was away for 18 s. A process that had run before waited, and got 160 MiB of its reservation. A script's next step, or a pool's worker, was refused in 0.4 s.
- **Cause:** only a lender's answer to that very process said that it was stopping. A new one took the missing lenders for crashed.
- **Fix:** the agent learns which lenders have stopped, and when, and tells every process. See [the rule](../lenders-that-are-expected-back.md), which also has the cost.
- **Tests:** `a_step_that_begins_while_lenders_are_away_waits_for_their_successors` on real processes; `a_new_step_waits_for_lenders_that_have_left_and_only_for_the_rest_of_their_time` in the simulator.
