# The loss of a lender that was alone on its host ended the job

**Status:** mended.

- **Found by:** an audit of the tests: an older case from outside no longer passed.
- **How it showed:** on hosts `a b b`, the lender on `a` failed. Two minutes later a job that wrote ended with status 69, with all its data in reach.
- **Cause:** [copies must be on two hosts](../store-two-hosts-always.md), and the wait for a second ran against the timeout for unreachable data.
- **Fix:** by default writes, syncs and allocations wait for a second host without a limit, and the job says so. That time does not count towards a later timeout. An explicit `--unreachable-timeout` still bounds it. A job's very first allocation is still refused, as it has nothing to lose.
- **Test:** the simulator's `a_job_that_awaits_a_second_host…`; `by_default_an_allocation_waits…` in `repair.rs`, seen to fail without the fix; `writes_wait_for_a_second_host…` in the store's `faults`.
- **Cost:** such a job holds its memory and its place until an operator adds a host or cancels it.
- **A wrong first try** left the older wait for a silent lender in front of the new one, so the allocation's message came after two minutes.
