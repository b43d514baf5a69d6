# Measuring everything on one commit

**Problem.** The page of performance mixed seven commits, and had two empty suites. Its tool took two hours, so each suite was measured when someone had time, and never all together.
The aim was every table within 45 minutes on 32 cores, builds included.

| Change | What it saves |
|---|---|
| A job's cases share one seed, and so one all-local run in each size of page | Of a core job's eight all-local runs in a round, six: about 4 minutes a round, by estimate |
| All suites are built and tuned at once, 16 jobs at a time | 44 jobs took 5 minutes. The three of `packages` decide that; all the others but one were done in 3 |
| The suites of 4 threads share one pool of four lanes | The idle lanes at each suite's end. `small` and `engines` had never filled all four |
| `--resume` and `--minutes` | A measurement can be split, and ends on time with whole runs |

**What sharing costs.** One noisy all-local run moves all four of a core job's cases in the same direction. The far runs follow it by up to two minutes, where they followed at once.

**Lanes need memory as well as cores.** Lenders commit their capacity when they start. Four Python jobs' would take 148 GiB, so a job starts only if its lenders fit.

**Why `call-rating` and `seller-trust` had failed to build on a fresh machine.** We guessed at two installers running at once. They are simply the two that need uthash and Eigen, which nothing installed.
`scripts/prerequisites --benchmarks` now does, and a failed build's message is kept in the record of runs. The first trial found one more header missing in that way.

**The stock compiler is not always clang.** The Makefiles of `first-runs`, `second-runs` and `third-runs` name no compiler, so their all-local builds are GCC's, and their far builds clang's. That has been so for all their figures, and we left it.

**One folder for the programs** would have changed how they build: two names occur in two sets, and each set has its own flags and lock files. So the sets are subfolders of `bench/programs`, under one README.

**It took 47 minutes on 79026bdb:** 8.5 to build and tune, 15.5 for three rounds of the core jobs, and 23 for two runs of the 44 other rows. Of two runs the page gives the slower.
With the mean of the two, the twenty programs' median would be 3.6x and not 4.0x. The cores waited 139 s for the host in the first core round, 48 s in the others' first runs, and under 4 s in each later part.

The GAP suite is not in the tables, as the quiet machine could not fetch its source.
