# A lender's orderly stop refused allocations that its crash did not

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a job got 256 MiB after `SIGKILL`, and 192 after `SIGTERM`.
- **Cause:** the allowance after a loss left out a lender that had been draining. The rule: however a lender leaves, the job fares no worse than if it had crashed.
- **Fix:** the allowance follows the capacity that the job has seen go: by death, silence or a stop. [Not by a resize](shrink-lets-job-overcommit-and-one-crash-ends-it.md).
- **Test:** `however_a_lender_leaves…` in the store's simulator; seen to fail without the fix.
  At first a mere drain counted too, which was [a bug](drain-counts-as-a-loss.md).
- **Cost:** a job that grows after a lender has stopped may use the room for a second repair, as after a crash.
- **Attempts to break it:** A second engineer found that [a resize made the first crash fatal](shrink-lets-job-overcommit-and-one-crash-ends-it.md). So does a lender that is stopped for
  good, if the job then grows into the room for repair: 7f4d0a7 refused that job, which then survived. That is this fix's price. With a drained lender that stayed
  up, five layouts survived the crash.
