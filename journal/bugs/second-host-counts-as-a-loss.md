# A job gave up its standbys for memory that no loss had taken from it

**Status:** mended.

- **Found by:** the store's simulator, at seed 42261.
- **How it showed:** a small lender, alone on its host, was lost, and two larger ones replaced it. A job then allocated without room for repair.
- **Cause:** a job is owed the most that the cluster could ever hold. While one host was left, copies did not have to part, so that figure *rose* with the loss; and it fell when
  the replacements joined, which the job took for the loss. The rule: only a lender that is missing can have taken something away.
- **Fix:** the figure follows the cluster, down as well as up, while all the lenders that made it up are there.
- **Test:** `a_second_host_that_joins_after_a_loss…` in the store's simulator, which was the expected failure. Its assertion is unchanged.
- **Cost:** such a job is refused what two hosts cannot hold, as a job that has seen no loss is.
- **Attempts to break it:** a tester's notes: In 47 real clusters a small lender, alone on its host, was killed or stopped and replaced by one or two larger ones, and the
  job then allocated until it was refused. All its data had two hosts and room for repair, and it outlived a further crash; it held.
