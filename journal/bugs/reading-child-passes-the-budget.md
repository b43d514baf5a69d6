# A child that sweeps its parent's heap can pass the budget for a moment

**Status:** open. Its reproducer is `tests/bugs/reading-child-passes-the-budget`, which has not shown it yet.

- **Found by:** a new test of forecasts, which failed once on overloaded cores. Twelve further runs on crowded cores passed.
- **How it shows:** in a budget of 160 MiB the child had 118, before the parent had given up enough.
- **Measured** in eight runs on three cores: the child reaches its 118 MiB within about a second, 80 of them its window. The parent falls from 80 MiB to 11 in steps. Their data peaked at 131 to 144 MiB, beside their code, while the parent was on its way.
- **Likely cause,** by reading: what the parent evicts of the pages that it shares with the child frees nothing. The agent hears of the parent's fall at once, and measures the child later, so it gives the window that room in between.
- **Not tried:** to count such pages as held until the child has been measured again.
