# One job's extra copies made another job's allocation fail

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a job with a heap of 64 MiB held over 450 MiB, and another was refused 1,000 MiB of 2,400.
- **Cause:** only the job that asked dropped its extra copies. The rule: copies that are only for speed never cause a refusal.
- **Fix:** before any refusal a job appeals to the others, and waits until those that run have dropped their extra and abandoned copies.
- **Test:** `extra_copies_make_way_for_another_jobs_allocation` in `crates/store/tests/balancing.rs`; seen to fail without the fix.
- **Cost:** see [making room](../store-making-room.md).
- **Attempts to break it:** a tester's notes: An allocation was granted beside a hot job that held four times its due. The same amount as a `--reserve` waited for as long
  as it was watched (find: reservation-waits-for-another-jobs-extra-copies).
