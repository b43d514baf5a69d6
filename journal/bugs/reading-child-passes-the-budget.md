# A child that sweeps its parent's heap can pass the budget for a moment

**Status:** mended by its likely cause. Its reproducer, `tests/bugs/reading-child-passes-the-budget`, never showed it, and is still run.

- **Found by:** a new test of forecasts, which failed once on overloaded cores. Twelve further runs on crowded cores passed.
- **How it shows:** in a budget of 160 MiB the child had 118, before the parent had given up enough.
- **Measured** in eight runs on three cores: the child reaches its 118 MiB within about a second, 80 of them its window. The parent falls from 80 MiB to 11 in steps. Their data peaked at 131 to 144 MiB, beside their code, while the parent was on its way.
- **Likely cause,** by reading: what the parent evicts of the pages that it shares with the child frees nothing. The agent hears of the parent's fall at once, and measures the child later, so it gives the window that room in between.
- **Fix:** with each size of a large window the guardian also says how much anonymous memory one of its readers has. That does not change when the parent evicts, and is there before the agent has found the child. For the windows' share, small children count for at least that. At first they did for everybody's, [which made parents page](sleeping-reader-makes-its-parents-table-page.md).
- **Not chosen:** to count all inherited pages in full at all times. A parent whose heap fits would begin to page sooner beside any idle child.
- **Test:** `a_forecasts_link_carries_what_a_forked_child_reads`, in its first form again. It has failed only that once.
- **Cost:** the guardian reads one file of `/proc` for each large window, at most every 10 ms. For a window, what its reader still shares with its parent counts twice, and no longer one and a half times.
