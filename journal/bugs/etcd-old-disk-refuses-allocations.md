# An old backup of etcd made an empty cluster refuse allocations

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** running jobs got `ENOMEM` until the lenders had registered again.
- **Cause:** the old roster had each address under a former id, and a job gave no new copies to a lender that was not listed. A lender's answer is better evidence than a list.
- **Fix:** an unlisted lender is probed, and used for as long as it answers and is not draining. The list only decides whether it is waited for when silent.
- **Test:** `lenders_that_answer_are_believed_over_an_old_roster` in `crates/store/tests/faults`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer put back a disk from before all six lenders were replaced, under allocations, and then killed a lender
  (`etcd-forgets-a-rolling-restart`); found nothing. That scenario passed before the fix too.
