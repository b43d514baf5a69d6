# One link carries most of a repair, while the other lenders idle

**Status:** mended, but `tests/bugs/repair-comes-from-few-lenders` is so near its mark that it may still fail.

**Found by:** a test from outside, at b145d9d3.

**Promise:** none on speed. But writers wait for repairs, and a second death meanwhile can lose data (promises.md, 1).

**How it shows:** nine of 30 lenders are killed and replaced. Copies came from 2 to 5 sources; the busiest gave 34-70%. Three times one *target* took 75-90%. Each repair lasted as long as that one link needed: 3.8 to 7.1 times what eight even partners would.
On 120 machines, 10 GiB took 17 s. One source sent over a third, at its link's limit; all three timed-out pulls were from it (`one-lost-packet-fails-a-pull`).

**Who meets it:** every loss.

**Cause** (*confirmed* by lenders' counters): an object keeps a pair for 2 GiB, and sees only its own pairs' bytes (store/src/protocol/coordinator/layout/stripes.rs:17,100). Every job then chooses the source's emptiest partner, counting only its own pulls (replicas/search.rs:101).

**Fix:** a large reservation tells its lenders of its pairs before it asks for them, and changes those that already share much. Targets are drawn at random, and each source has two pulls at a time.
[The design page](../store-even-pairs.md) has the options and the figures.

**Tests,** in the simulator's `capacity/spread.rs`: `no_partner_has_to_send_much_of_a_loss_although_jobs_allocate_at_once`, `an_empty_lender_is_the_target_of_little_more_of_a_repair_than_others`, and a new bound in `under_forty_jobs…`.

**What it costs a plain job:** one round trip for an allocation that gives a pair a 64th of a lender, in a cluster of seven lenders or more. It has as many pairs and lenders as before, so no more sends.
