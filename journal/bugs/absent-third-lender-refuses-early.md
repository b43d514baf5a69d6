# A job that started while a small lender was away was refused early

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** of lenders of 200, 200 and 64 MiB, the small one died just before a job started. The job was held to 64 MiB for all its life. One that started ten seconds later got 200.
- **Cause:** [a third lender counts while it is away](pause-lets-job-overcommit-and-one-crash-ends-it.md), and that was remembered for good, even of one that had never answered the job.
  The rule: a job fares no worse than one that starts a moment later.
- **Fix:** such a lender counts only while it is listed. An allocation that only its share stands in the way of waits until it answers or is unlisted, for up to 20 s.
- **Test:** `a_job_that_never_reached_the_third_lender…` in the store's simulator; seen to fail without the fix.
- **Cost:** that wait. If the lender comes back later, the job has more than the three could repair, as any job that grew on two lenders has; `farside status` shows that.
  A lender that keeps its lease, and is cut off from the job alone, still counts.
- **Attempts to break it:** a tester's notes: the small one of lenders of 200, 200 and 64 MiB was killed, or paused, just before the job began. It got 192 MiB both times,
  after about 20 s.
