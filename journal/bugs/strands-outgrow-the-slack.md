# Strands outgrew the budget's slack when many threads began at once

**Status:** mended. It was never released.

- **How it showed:** a tuned program filled a budget of 128 MiB with one block, and then started threads that follow short chains through another of 256 MiB, with `--governor general`.
  With 32 threads it exceeded the budget in 5 runs of 17, and peaked at up to 137 MiB. With 16 threads it reached 126.1.
- **Cause:** [strands](../strands.md), their log and their replies come from the runtime's heap: 13 MiB more than before for 16 threads, against a slack of 10.
  The budget learnt of that only by its measures, and a window doubles with each episode.
- **Fix:** announcing the growth was not enough, as nothing could refuse it. All threads now [share one grant](../../crates/sections/src/general/room.rs), size their windows by it, and borrow before they grow.
  Together they take at most 3 MiB without it. With 64 threads in 128 MiB, three runs peaked at 120 to 121 MiB, against 126 to 136; with 128 threads, at 120 to 124, against 131 to 144.
- **Test:** `the_strands_of_many_threads_stay_within_the_budget`, in `tests/e2e/tests/tuning/chains.rs`. Without the fix, its load exceeded the budget in two runs of three.
- **Limit:** threads' stacks are still only measured. With 64 threads in 64 MiB, far below the [limits](../../docs/reference/limits/memory.md#the-local-budget), one run of three reached 67.
  A thread keeps its loan until it next runs ahead, or ends.
- **Cost:** a sum and a comparison at each fork. It was not timed by itself.
- **Found by:** a tester of strands.
- **Attempts to break it:** none yet by anyone but its author.
