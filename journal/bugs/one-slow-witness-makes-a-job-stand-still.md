# One slow witness made a job stand still

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** without etcd, and with one of five witnesses 2.6 s away, the job stood still for 8 s of every 10.
- **Cause:** a round renewed the permit only after its last answer.
- **Fix:** there are no rounds. Each yes counts when it comes.
- **Test:** the simulator, with the plant `permit-waits-for-the-slowest-witness`.
- **Cost:** it is part of [the redesign](../reruns-count-only-answers.md), which has the costs.
