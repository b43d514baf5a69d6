# A job of many threads and forks once took 69 MiB in a budget of 64

**Status:** open, and not seen again.

- **Found by:** a run of `tests/programs/relay_race.cpp` on overloaded cores.
- **Cause:** unknown. It has up to 18 threads, and that budget is promised for 4 busy ones.
- **Attempts:** seven runs, three at a time on two cores, peaked at 57 to 58 MiB. Nor was it a forked child's size: in three more runs no process passed 57 MiB.
- **Test:** [an expected failure](../../tests/bugs/relay-race-exceeds-its-budget/run), which has not shown it yet.
