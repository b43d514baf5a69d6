# 168 MiB of 192 were refused if the larger job asked first

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** on four lenders of 128 MiB, 104 MiB and then 64 failed every time.
- **Cause:** the first job's two slabs left the room uneven, and only the job that asked moved copies. The rule: what is granted does not depend on the order of requests.
- **Fix:** smaller slabs on small lenders, and [making room](../store-making-room.md), in which all jobs take part.
- **Test:** `two_jobs_get_seven_eighths…` in the store's simulator; seen to fail without the fix. `a_job_gets_back…` in `repair.rs` asks for 64 + 104 MiB again, in both orders.
- **Cost:** see [making room](../store-making-room.md).
- **Attempts to break it:** A second engineer let two jobs take all that they could of six layouts with 3 to 120 lenders. The saved checker found no false refusal, and each layout granted
  at least as much as 7f4d0a7, by up to a quarter more.
