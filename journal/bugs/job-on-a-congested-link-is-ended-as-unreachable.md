# A job on a congested link was ended as unreachable, seconds after its data had moved

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** four jobs shared 2 Mbit/s with queues of 2.5 s, and had a timeout of 10 s. An agent's calls timed out behind the traffic, so its job stood still. Three seconds later it ended with 69.
- **Cause:** the agent took the data to have been out of reach for the last 10 s, whatever the program had got in them. And its look gave each lender 3 s, where the store gives up to 10.
- **Fix:** the time counts from the standstill, unless a program was already stalled. A look gives a lender up only after 10 s in which no byte has come from it.
- **Test:** `a_job_that_stands_still_is_not_ended_by_one_slow_look_at_its_lenders`.
- **Cost:** none for a job that does not stand still. One that has really lost etcd and its data ends up to 10 s later if it was not stalled, and up to 7 s later again if its lenders are silent and not dead.

The finder proposed that the store publish when it last had every slab in reach. The agent already hears of stalls, which say as much with no new shared state.
