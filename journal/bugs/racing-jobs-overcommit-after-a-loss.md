# Jobs that allocated at once after a loss got more than could be repaired

**Status:** mended.

- **How it showed:** four jobs together got 288 MiB of lenders that can repair 272. The room for repair never returned, and the next crash failed their syncs.
- **Cause:** each job judged the sum of the heaps by a survey from before its grant, and no lender enforces that sum. The margin of a fortieth and the grant beside a drain rested on the same check.
- **Fix:** the job takes its slabs, and then surveys again. If the sum is beyond the bound, it gives them back and tries again after a random time. Beside other jobs, a refusal waits for books that stand still.
- **Test:** `jobs_that_race_after_a_loss…`, in the store's simulator; seen to fail without the fix. The soak runs that story too.
- **Cost:** one more round trip for an allocation that needed a survey, and up to 2 s after a lost race. A refusal beside other jobs can take 250 ms longer, or 10 s while they keep allocating.
- **Found by:** an attempt to break the fixes of placement.
- **Attempts to break it:** a tester's notes: Four jobs filled five lenders at once after a crash, with blocks of 4, 12 and 24 MiB. They stayed within the bound, the room
  for repair returned with a new lender, and a second crash lost nothing.
