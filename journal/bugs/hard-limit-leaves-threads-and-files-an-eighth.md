# Under a hard limit, threads that used up their eighth ended the job

**Status:** mended in part: the job goes on, but can be refused threads and mappings that a stock program gets. That is `tests/bugs/hard-limit-leaves-threads-and-files-an-eighth`.

- **Found by:** a test from outside, of the [start under a hard limit](../a-hard-limit-on-addresses.md).
- **How it showed:** under `ulimit -d 4000000` a program got 86 threads with stacks of 8 MiB, and then ended with status 78: "cannot map a stack for the runtime". And under `ulimit -v 2500000`, `farside budget` granted 2 GiB to a job that could keep 165 MiB.
- **Cause:** the plan leaves an eighth of the limit unreserved. The program could take all of that, and the runtime draws on it later, where it cannot be refused.
- **Fix:** the program's `pthread_create`, `thrd_create` and local `mmap` of 256 KiB or more [fail unless they leave](../../crates/runtime/src/threads/headroom.rs) 32 MiB, and a stack of the runtime's for each thread.
  `farside run` and `farside budget` name the bound on each process when the budget is above it. They do not refuse, as several processes together can use more.
- **Tests:** `a_job_that_is_refused_more_threads_or_mappings_goes_on` and `a_budget_that_a_hard_limit_cuts_short_is_said_to_be`; seen to fail without the fix.
- **Cost:** nothing without a hard limit. Under one, each such call reads two files of `/proc`, and a job has about a tenth fewer threads than it had just before its end.
- **More room:** before the program is refused, the cache [unmaps the end of the far range](../../crates/cache/src/space/mod.rs), if no object has ever been there and that is enough. That can be half of the range, so threads and files can have about 45% of a large limit.
  The heap never gets those addresses back, and later workers may stay local for want of them. Only a program that would have been refused pays that. The test is `a_mapped_file_and_threads_get_the_addresses…`; seen to fail without it.
- **What is left:** the rest. The general arena has the other half of the range from the start, and the cache's tables have 0.8 GiB. So the reproducer's 1.6 GiB of stacks cannot fit under its 2 GiB. Small mappings, `mremap`, `mprotect` and bare calls are not asked about, and can still take the last of it. `farside status` shows the budget without the bound.
  The same test found that [a script's own lower hard limit was lost](lower-hard-limit-is-lost-at-an-exec.md).

| Option | Verdict |
|---|---|
| A trial mapping before each thread | While it stands it takes the very room that the last thread needs for its start. Not built |
| **Shrink the far range when the program needs room** | Built later, for the half that the heap does not take at its start |
| **Measure what is mapped** | Built |
