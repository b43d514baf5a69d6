# An `exec` beside a silent lender left a ghost

**Status:** mended before any release had it.

- **Found by:** a tester of that fix.
- **How it showed:** the job was listed twice, and for minutes after its exit it kept memory and its owner's quota.
- **Cause:** [the handover](exec-in-a-blip-loses-the-reservation.md) went on after the exit, and the old heap's entry stayed for as long.
- **Fix:** the handover ends with the job, and only a job's latest heap is listed.
- **Test:** `a_handover_that_cannot_end…` and `a_reservation_outlasts_execs…` in `tests/e2e/tests/supervision/scheduling.rs`; its finder's script failed without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Through 150 execs in a row, six beside a silent lender and four without etcd, the job was listed once, its quota and the
  queue held, `cancel` worked, and no agent stayed. One new bug: a second exec, in a blip during a long outage of etcd, lost the reservation, as the handover's patience
  ran out while it waited for the first one's report.
