# Under a hard limit, threads that used up their eighth ended the job

**Status:** mended in part: the job goes on, but can be refused threads and mappings that a stock program gets. That is `tests/bugs/hard-limit-leaves-threads-and-files-an-eighth`.

- **Found by:** a test from outside, of the [start under a hard limit](../a-hard-limit-on-addresses.md).
- **How it showed:** under `ulimit -d 4000000` a program got 86 threads with stacks of 8 MiB, and then ended with status 78: "cannot map a stack for the runtime". And under `ulimit -v 2500000`, `farside budget` granted 2 GiB to a job that could keep 165 MiB.
- **Cause:** the plan leaves an eighth of the limit unreserved. The program could take all of that, and the runtime draws on it later, where it cannot be refused.
- **Fix:** the program's `pthread_create`, `thrd_create` and local `mmap` of 256 KiB or more [fail unless they leave](../../crates/runtime/src/threads/headroom.rs) 32 MiB, and a stack of the runtime's for each thread.
  `farside run` and `farside budget` name the bound on each process when the budget is above it. They do not refuse, as several processes together can use more.
- **Tests:** `a_job_that_is_refused_more_threads_or_mappings_goes_on` and `a_budget_that_a_hard_limit_cuts_short_is_said_to_be`; seen to fail without the fix.
- **Cost:** nothing without a hard limit. Under one, each such call reads two files of `/proc`, and a job has about a tenth fewer threads than it had just before its end.
- **What is left:** threads and files still have only that eighth. Small mappings, `mremap`, `mprotect` and bare calls are not asked about, and can still take the last of it. `farside status` shows the budget without the bound.
  The same test found that [a script's own lower hard limit was lost](lower-hard-limit-is-lost-at-an-exec.md).

| Option | Verdict |
|---|---|
| A trial mapping before each thread | While it stands it takes the very room that the last thread needs for its start. Not built |
| Shrink the far range when the program needs room | Built, and taken back: see below |
| **Measure what is mapped** | Built |

## Shrinking the far range, and why that was taken back

In 00396e69, before the program was refused, the cache unmapped the end of the far range for good, if no object had ever been there. Threads and files could then have about 45% of a large limit: 371 threads under 8 GB, for 132.
We had thought that only a program that would have been refused pays for that. But such a program goes on. A test from outside found two new bugs:

- **Ended threads left no addresses.** Once those 371 had been joined, every anonymous `mmap` of 1 MiB, and the far break, failed for good. What was left was the general arena's, into which only `malloc` spills.
- **The addresses had two owners.** The heap's idea of its range is fixed at the start. A mapping that a hint had put there could not be protected, and `munmap` returned 0 and left it.

Nor did the reproducer pass: the general arena has half of the range from the start, and the cache's tables 0.8 GiB, so 1.6 GiB of stacks cannot fit under 2 GiB.
A floor of a quarter would halve the gain, and still refuse larger mappings. A whole cure must map the end again when it is wanted, and give the heap and the cache one record of the range. That was not built.
The test `mappings_still_work_once_the_threads_that_filled_a_limit_have_ended` guards against the first.
