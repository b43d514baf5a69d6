# A handler that was held up marks a line as changed after its sweep has passed

**Status:** open. It costs a needless write or fetch of 2 MiB, and changes no result.

- **Found by:** `only_what_must_move_does`, which failed once in the pool of tests, at a load of over 100 on 32 cores. A sweep over fresh memory had fetched one line.
- **How it shows:** beside 15 copies of itself, one run of 48 wrote a line during a scan that only read. A copy of the test with further syncs had such a line in 3 runs of 149, always before the scan began.
- **Likely cause,** by reading: a writing sweep lists the lines ahead of it. A handler that gets no core maps one of them writable after the sweep, and its sync, have ended; or fetches one that has been evicted since.
- **Not explained:** two more of those 149 failed earlier, at the second sync of a job that fits. A third failed as in the pool. Whether older commits do so too was not tried.
- **Done:** the test is unchanged, and now has the pool to itself. `tests/bugs/late-handler-dirties-a-passed-line` runs it beside copies of itself.
