# A cluster that was sized by the rule refused its job's reservation

**Status:** mended, but for several jobs whose shares are small, or that lie on unequal racks. Those need the larger factor that the manual gives.

- **Found by:** a test from outside.
- **How it showed:** eight lenders of 240 MiB are what the rule asks for 800 MiB. The job ran without `--reserve`, and with it ended with status 78.
- **Cause:** admission had a sum of its own, with an eighth and 16 MiB a lender for margins. The rule has a twentieth.
- **Fix:** the rule is now a function, `sized_heap_bytes`, which the simulator holds placement to. A job that it allows, and whose margins would not fit even in the empty cluster, holds all the room instead.
  Lowering the margin of all reservations was not tried: [it is needed](../cluster-reservations.md) by shares that are small beside a slab, which a whole lender never is.
- **Test:** `a_cluster_that_is_sized_by_the_rule_admits_and_honours_its_jobs_reservation`.
- **Cost:** none. Every reservation that could be admitted before waits for the same room, and gets the same shares.

## Several jobs, and the last room

- **How it showed:** by the sums, a cluster that was sized for forty jobs started only 32 to 37 of their reservations. And 128 MiB could be allocated, but not reserved, beside another job. The checker's tour `replaced-jobs` failed so.
- **Fix:** [large shares are what the rule asks](../cluster-reservations.md#shares-by-the-rule), so they add up to the rule's cluster. Any reservation that cannot have its usual shares holds all the room that is left, if that meets the rule.
- **Tests:** `a_cluster_that_is_sized_by_the_rule_has_room_for_forty_reservations`; in the simulator, `reservations_that_hold_what_the_sizing_rule_asks…`; and the last two of `room.rs`.
- **Cost:** a job with large shares has a twentieth beyond its reservation to itself, where it had an eighth. Its slabs are at most an eighth of a share: 34 MiB for 16 GiB on 120 lenders, where they had 64 or 128. Speed was not measured.
- **What is left:** a reservation still needs a twentieth more than an allocation does, and 16 MiB on each lender if its shares are small.
