# Strands outgrew the budget's slack when many threads began at once

**Status:** mended in part. It was never released.

- **How it showed:** a tuned program filled a budget of 128 MiB with one block, and then started threads that follow short chains through another of 256 MiB, with `--governor general`.
  With 32 threads it exceeded the budget in 5 runs of 17, and peaked at up to 137 MiB. With 16 threads it reached 126.1.
- **Cause:** [strands](../strands.md), their log and their replies come from the runtime's heap: 13 MiB more than before for 16 threads, against a slack of 10.
  The budget learnt of that only by its measures, and a window doubles with each episode.
- **Fix:** a pass announces whatever it takes beyond what it has kept, as the heap does for its tables, so lines are evicted in step.
  With 32 threads none of 25 runs peaked above 128 MiB, and the worst reached 126.9. With 16 the worst of 12 reached 122.1. These peaks leave out about 1 MiB of page tables and sockets.
- **Test:** none. The excess depends on when the janitor gets a core, and a smaller program that we wrote as a test did not show it.
- **Limit:** threads' stacks are still only measured. With 64 threads in 128 MiB, one run of 4 reached 134 MiB; before, two reached 142 and 144. The [limits](../../docs/limits.md#the-local-budget) name that budget for 16.
  All runs had 5 cores, so 16 threads on 16 cores may grow faster.
- **Cost:** a sum and a comparison at each fork. It was not timed by itself.
- **Found by:** a tester of strands.
- **Attempts to break it:** none yet by anyone but its author.
