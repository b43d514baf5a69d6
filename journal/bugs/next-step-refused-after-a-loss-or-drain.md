# A script's next step was refused what the job was due

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after one of four lenders had died or been drained, a step got 264 MiB where the first process got 296 or 328.
- **Cause:** each process worked out by itself how large the cluster had been, and a new one never knew the lost lender.
- **Fix:** the foremost program reports [its outlook](../../crates/wire/src/outlook.rs) to the agent, which hands it to every later step, worker and `exec`.
- **Test:** `the_next_step_gets_what…` and `the_next_step_gets_what_the_job_was_due_before_a_drain_or_a_departure` in `shared_reservations.rs`.
- **Cost:** each program's settings carry a second list of lenders.
