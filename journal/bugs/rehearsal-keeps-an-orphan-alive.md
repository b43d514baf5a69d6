# A rehearsal keeps an orphan alive

**Status:** mended.

- **Found by:** a test from outside of the fix that caused it.
- **How it showed:** a child that ends when `getppid()` is 1 did not, and each run waited a minute for it.
- **Cause:** the rehearsal adopted orphans, [to wait for their output](rehearsal-misjudges-scripts.md).
- **Fix:** it knows them by a mark, as an agent does; the local run gets one of its own. A process that it has seen without the mark is kept by a handle. The waits for a run's orphans and for its job's end share one deadline, where each had the whole time limit.
- **Test:** `an_orphan_gets_the_parent…` in `rehearse.rs`, seen to fail without the fix. `even_if_that_has_lifted_its_limits…` holds what the adoption was for.
- **Cost:** each look reads one more file for every process of the machine. The local run misses an orphan that lifts its limits and loses its parent between two looks.
- **Not chosen:** a process group, which `setsid` leaves; a variable, which `env -i` drops; a namespace, which changes every id.
