# A step's mapping with `MAP_32BIT` escaped the budget

**Status:** mended.

- **Found by:** the full run of the tests.
- **How it showed:** as a step, a program filled 200 MiB of low addresses under a budget of 96 MiB. As the first process it is refused.
- **Cause:** the refusal compares with the budget, which a [dormant step](../dormant-steps.md) does not know. Such a mapping did not count as growth, so the step stayed dormant.
- **Fix:** it counts towards the step's 8 MiB like any other, and the runtime starts before the decision.
- **Test:** `no_flag_takes_a_mapping_out_of_the_budget` in `tests/e2e/tests/memory/advice.rs`; seen to fail without the fix.
- **Cost:** none without that flag.
