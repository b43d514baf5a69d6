# Two open bugs that a small reproducer did not show

**Problem.** Each open bug is to have a test that is expected to fail. A script that has never shown its bug proves nothing, so these two were not kept.
Nothing was changed for either bug since it was seen, as far as we know, so both stay listed. Each try was one run, on four cores of a busy machine.

| Bug | Tried | Result |
|---|---|---|
| [polars is not called thrashing on crowded cores](budgets-are-measured.md#two-leads) | A join of 12 million rows in 128 MiB, under `--max-thrashing 5s`, beside 12 and then 32 busy loops | It was ended for thrashing both times. A build, and `--local-memory-max`, were not tried as in the first case |
| [A loop looks ahead in vain](escape-from-a-crawl.md#measured) | `containers.cpp` in 48 MiB, for a minute at most | Looking ahead took 9% of the run's time, and 21% in the general tier |
| The same | `ledger_reconcile` with 640 MiB in 64 and two threads | 17%, and 22% |

A first form of the join made its keys by numpy's shuffle, and thrashed there before polars had begun.

**One nearly passed for mended.** A hidden launcher's step did not publish after its rerun in four tries. A step that is still a subshell keeps its job from saying goodbye.
With a rerun that starts at once, or 30 s later, the step has been ended or stopped by then. It publishes only if the rerun starts between the lenders' notice of the exit and that stop, which are a few seconds apart.
