# A cluster that was sized by the rule refused its job's reservation

**Status:** mended for a job by itself. Several reserved jobs at once need the larger factor that the manual now gives.

- **Found by:** a test from outside.
- **How it showed:** eight lenders of 240 MiB are what the rule asks for 800 MiB. The job ran without `--reserve`, and with it ended with status 78.
- **Cause:** admission had a sum of its own, with an eighth and 16 MiB a lender for margins. The rule has a twentieth.
- **Fix:** the rule is now a function, `sized_heap_bytes`, which the simulator holds placement to. A job that it allows, and whose margins would not fit even in the empty cluster, holds all the room instead.
  Lowering the margin of all reservations was not tried: [it is needed](../cluster-reservations.md) by shares that are small beside a slab, which a whole lender never is.
- **Test:** `a_cluster_that_is_sized_by_the_rule_admits_and_honours_its_jobs_reservation`.
- **Cost:** none. Every reservation that could be admitted before waits for the same room, and gets the same shares.
