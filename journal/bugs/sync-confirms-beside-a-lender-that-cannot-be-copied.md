# One crash ended a job whose lenders could not reach each other, and nothing had warned of it

**Status:** open. `farside doctor` now shows the danger.

- **Found by:** a tester who followed leads from reading the code.
- **How it shows:** one of three lenders has no route to the others, and the job reaches all. Syncs return 0, rightly, as there are two copies.
  At the next crash no repair can succeed, and the job ends with status 69. No answer is wrong.
- **Cause:** copies go only from lender to lender. The job, which reaches both, does not carry them.
- **What was done:** `doctor` has each lender probe up to 16 others, and fails if one is not reached. That takes 5 s more when it fails.
- **What is left:** the repair itself, which was not attempted. A lender would have to take a copy from the job, out of room that was set aside,
  and the store's control thread would need a path for data. The job's log and `farside status` still say nothing of refused relays.
- **Tests:** the store's `faults`: `a_crash_is_survived_although_the_lenders_cannot_reach_each_other`, expected to fail; and
  `a_lender_says_which_others_it_cannot_reach`.
- **Attempts to break it:** a tester's notes: The doctor is right on 20 healthy lenders with TLS, and with one drained or paused. Eight or twelve doctors at once overrun
  a lender's 64 probes and blame a healthy network (find: [doctors-at-once-report-a-broken-network](doctors-at-once-report-a-broken-network.md)).
