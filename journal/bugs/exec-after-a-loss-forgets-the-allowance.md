# An `exec` after a loss forgets what the job was due

**Status:** mended.

- **Found by:** a tester of the core, as a lead, and one of the cluster's fixes.
- **How it showed:** one of four lenders of 200 MiB died, and a job called `exec`. It then got 192 MiB, where it would have had 288, and less than it had reserved.
- **Cause:** the allowance for a loss counts the lenders that have answered the process. The next program never knew the dead one.
- **Fix:** the agent [hands the allowance on](next-step-refused-after-a-loss-or-drain.md). Letting all held memory do without standbys was rejected: in a whole cluster a job could then spend its room for repair.
- **Test:** `the_next_step_gets_what_the_job_was_due_before_a_loss` in `shared_reservations.rs`.
- **Cost:** none.
