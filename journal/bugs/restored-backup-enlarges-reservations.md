# A restore of etcd from before a rolling restart enlarged running jobs' holds

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a reservation's holds went from 130 MiB on each of four lenders to 186, and stayed so. A second job that had fitted before then waited in the queue.
- **Cause:** the backup's lenders still had their leases. The agent asked them, took their successors' answers for lost shares, and raised the holds on those that had registered again. Holds were never lowered.
- **Fix:** the agent raises nothing while a listed lender has a successor, or while lenders are registering again. It looks again twice a second, [for a limited time](flapping-member-stops-the-upkeep-of-reservations.md).
- **Test:** `a_backup_from_before_a_rolling_restart_enlarges_no_reservation`.
- **Cost:** a share that is really lost during an outage of etcd is made up about 3 s later. A job that is about to take room still restores the others' holds first.
