# Just after etcd's pause, `cancel --forget` took a living job's heap

**Status:** mended.

- **Found by:** a test from outside; the relatives by reading.
- **How it showed:** etcd was paused for 13 s. A `cancel --forget nightly` that was typed as it returned succeeded, and the healthy job ended with 69.
- **Cause:** a lapsed lease was taken for death, and all leases lapse in such a pause.
- **Fix:** [the command](../../crates/cli/src/commands/cancel.rs) asks every lender of the roster, leased or not, and calls the job's agent. It refuses if a lender hears the job, if the agent runs, or if no lender answers.
  A job that is found suspended is forgotten only by its id, which a script that clears last night's job by name does not have.
- **The same mistake elsewhere:**
  - `drain --forget` now refuses a lender that answers.
  - A plain `cancel` asked only the lenders with leases before it announced the exit, and took their silence for the job's absence.
  - An agent never again told a lender of an ended heap once its address had refused, and dropped an unlisted one for good. It now [keeps a backlog](../../crates/supervisor/src/agent/freeing.rs) for each.
- **Left as it is:** an agent that cannot reach etcd stops reporting its job's exit when every lender refuses. That only delays the return of the memory.
- **Test:** in `tests/e2e/tests/cluster/leases.rs`, `a_job_without_a_lease_is_not_taken_for_cancelled`, `a_suspended_job_is_forgotten_only_by_its_id` and `a_lender_that_has_lost_only_its_lease…`; seen to fail without the fix. The backlog has a test in `freeing.rs`.
- **Cost:** `--forget` waits up to 3 s for each of silent lenders and a silent machine.
