# A budget that falls far leaves tuned loops no shared cache

**Status:** open. Answers are right, and the budget is kept.

- **Found by:** reading, when [budgets came to be measured](../budgets-are-measured.md#what-is-still-sized-at-a-programs-start).
- **How it shows:** on four cores, a job that locks a million counters at random took 1,078,260 faults once it had been lowered from 4 GiB to 48 MiB. In 48 MiB from its start it took 117.
- **Cause:** the shared cache is sized at a program's start, to an eighth of the budget or about 4 MiB for each core. It gets all of its memory or none.
- **Cures, on paper only:**

| Cure | Why not |
|---|---|
| The clock hand skips the ring's last blocks | The bounds of batches, the cleaning ahead of the hand and the age of a sector all go by the ring's length, without locks. The index and the predictors would keep their size too |
| A new, smaller cache after a recall | A thread may be inside an access at any time, so the old index can never go. Each access would also load one more pointer |
| Size it at its first use | That mends only a job that is lowered before its first such loop |

- **Test:** `tests/bugs/lowered-budget-leaves-no-shared-cache`, which is expected to fail. On fewer than four cores the cache may fit.
