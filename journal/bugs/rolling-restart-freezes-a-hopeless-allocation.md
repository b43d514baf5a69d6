# A rolling restart froze an allocation that could never fit

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** four lenders were restarted one at a time. A request for fifty times the cluster waited until the last was back, and said that several were stopping at once. If they came back at new addresses, it waited for two minutes, even in a job that began afterwards.
- **Cause:** [an earlier fix](new-job-is-refused-while-lenders-restart.md) lifted the bound on a waiting allocation's size while a lender was expected that is no part of the whole cluster, as the process knows it. That was meant for lenders that it never saw.
  But a successor takes its forerunner's place in the whole at once, while that one stays expected for 5 s, or for two minutes if the address is new.
- **Fix:** the bound is lifted only while at least two expected lenders seem to have no successor, and the process has never seen one of those lend. A lender seems to have one if it has left, and its host or its address lends again.
- **Tests:** `a_rolling_restart_does_not_put_off_the_refusal_of_what_can_never_fit` and `a_new_step_does_not_wait_for_lenders_that_have_come_back_at_other_addresses`, in the simulator.
- **Cost:** none for a plain job. A neighbour on a stopped lender's host passes for its successor, which takes back [a small part](new-job-is-refused-while-lenders-restart.md#what-is-left) of the earlier fix.

| Option | Against it |
|---|---|
| Ask only whether the process has ever seen the lender lend | A new job, or a script's next step, has seen none of those that were replaced |
| Bound the size by the stopped lenders' capacity | A job at the cluster's limit would still wait, and a lender that is stopping lists none |
| Tell a successor from a neighbour by its age | The roster has no ages. The note of a stop could count its host's lenders, but a later step hears of stops from its agent, which would need the same |

## That fix refused a new job

A test from outside stopped two of five lenders, and began a job within 10 s. It was refused their room at once, 8 times of 8. Its first list still had those two with their capacities, so they passed for counted, although they had never answered it.
A lender now counts only if it has answered, or is a part of the whole. `new-job-is-refused-beside-listed-stopped-lenders` in tests/bugs failed without that, and the soak checks it. The older test had only two lenders left, which hid it.
