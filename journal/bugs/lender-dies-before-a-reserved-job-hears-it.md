# A job was refused its reservation if a lender died before the job had heard from it

**Status:** mended.

- **Found by:** one chance failure of `the_next_step_gets_what_the_job_was_due_before_a_loss`, at a load of 130 on 32 cores.
- **How it showed:** with `--reserve 304MiB` on four lenders, one of them killed, an allocation within the reservation was refused.
- **Cause:** a job may do without standbys only for a lender that it misses, and it missed only those that had answered one of its programs.
  The test waits for the job's first figures, which on busy cores can come before the last lender's answer. But that lender had answered the agent, when it took its share of the reservation.
- **Options:** waiting longer in the test would have hidden a promise that users rely on. Counting every listed lender would owe a job one that was dead before it came.
- **Fix:** the agent starts the job with the lenders that hold its reservation as [what it is due](../../crates/wire/src/outlook.rs).
- **Test:** `a_reservation_is_good_although_one_of_its_lenders_dies_before_the_program_starts` stops the job while it queues, and so forces the order. Before the fix it failed with the same message.
- **What is left:** a job without a reservation still counts only lenders that have answered it. Two tests in `shared_reservations.rs` rely on the same wait for that case.
