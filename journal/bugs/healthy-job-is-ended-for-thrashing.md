# `--max-thrashing` ended healthy jobs, and called them many times as slow as they were

**Status:** mended.

- **Found by:** two tests from outside, and a night on 163 machines, in which all forty jobs said that they were thrashing.
- **How it showed:** a tuned scan at 1.3 times its local time called itself "about 50 times as slow", and ended with 71. So did a job at 2.5 times that also waited for its input.
- **Cause:** the verdict and the figure divided by the time in the program's own code. That lacks the cache misses and first touches which buffers spare a loop, and all time asleep.
- **Fix:** [the verdict is measured](../thrashing-is-measured.md), and no estimate is printed.
- **Tests:** `sweeps_that_wait_for_a_narrow_link_are_not_ended_for_thrashing`, seen to fail without the fix; and three of the detector's own.
- **Cost:** a job that is slow but moves its data in bulk is no longer ended or grown, however slow it is. The warning gives a share of the time, and no slowdown.
