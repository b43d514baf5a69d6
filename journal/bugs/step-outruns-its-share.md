# A test demanded that a step get its share before it had filled its heap

**Status:** mended.

- **Found by:** a chance failure on crowded cores.
- **How it showed:** `a_killed_step_gives_back_its_far_memory_and_its_share` found less than 120 MiB of the second step resident.
- **Cause:** the test asserted a speed. A share rises over several of the agent's divisions, as the others' sizes fall, and a step does not wait for that. If it fills its heap first, it evicts some, and the test's step never touched those pages again.
- **Fix:** in the test. Its step keeps reading its heap, and the test waits until all of it is resident. That cannot happen unless the killed step's share has come back.
- **Test:** the same.
- **Cost:** none.
