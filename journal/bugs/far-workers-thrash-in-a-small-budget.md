# A pool of forked pandas workers thrashes in a small budget

**Status:** open.

- **Found by:** the outside reproducer of [an older bug](pandas-process-pool-breaks.md). A frame of 8 million rows is cut into 16 parts, and three forked workers group and sort them.
- **How it shows:** with 192, 288 or 384 MiB local the job had not ended after 100 s. With 192 MiB it takes 8.9 s under `--children local`, and took 7.5 s at e301a37, where workers were outside the budget.
  Those are single runs at 178488d2, on 32 shared cores. It passes its time limit at 168598a5 too. The job says that it thrashes, in the workers' `GroupBy.sum`.
- **Cause:** not established. Each worker has over 30 MiB that cannot leave, and what they have inherited counts against the budget too, so their caches may be left with next to nothing.
- **Meanwhile:** use `--children local`.
