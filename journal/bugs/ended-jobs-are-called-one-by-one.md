# Ended jobs are called one by one

**Status:** mended.

- **Found by:** a test from outside of the fixes to leases and reservations.
- **How it showed:** after a restore of etcd, a job with `--reserve-timeout 10s` started after 29 s, and an empty lender took 30 s to stop.
- **Cause:** [the check that a listed job exists](restored-etcd-revives-a-reservation.md) waited 3 s for each whose machine had gone.
- **Fix:** all are called at once.
- **Test:** none of its own.
- **Cost:** none.
