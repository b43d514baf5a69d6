# A suspended job's finding keeps a sound lender out of use for good

**Status:** open. Its reproducer is `tests/bugs/suspended-job-keeps-a-lender-slow-for-good`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** A job that leaves slow lenders "tries each again after five minutes" (docs/operating/failures.md).

**How it shows.** One of eight lenders is slow for some seconds, and a job finds it so. The link is mended, and the job is suspended. 335 s later a new job still puts nothing on that lender, and `farside status` tells the operator to check or drain it. If the first job runs on, the lender is back in use. 2 of 2. No answer is wrong, and a full cluster still uses the lender.

**Who meets it.** Any cluster with a suspended job; by reading also one that was killed with its container.

**Cause** (*inferred*). Only the finder can take a finding back (`crates/store/src/protocol/coordinator/pace.rs:124`). The lender counts it for as long as the account exists (`crates/lender/src/ledger/mod.rs:286-293`). Jobs that have left are no users, so one finding is then always a third. By reading, a `FindSlow(false)` that is lost with its session is not sent again either.

**A fix of the kind.** Let findings lapse at the lender.

**At 902e5cdf.** No shared verdict.
