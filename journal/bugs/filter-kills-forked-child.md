# A seccomp filter was accepted, and then killed the job or its forked child

**Status:** mended, for filters that the program sets.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** under a filter that kills at `userfaultfd` or `memfd_create`, a child died of SIGSYS and the job ended with status 0. Under one
  against `getrusage`, `statx` or several others, the job itself died without a message.
- **Cause:** the trial of filters lacked those calls. The rule: every call that the runtime makes is either tried or given up.
- **Fix:** the trial has nine more calls; for seven of them only killing is refused. [A fork](../../crates/runtime/src/fork/filters.rs) does without a window, or borrows
  the device, if the filter kills at those calls. If it kills at another that a fork needs, the fork ends the job with status 78 and names it.
- **Test:** `forks.rs`: `fork_under_filters_that_kill`, and a case of `a_child_that_cannot_be_served_ends_the_whole_job_with_one_message`; their programs were
  seen to fail without the fix.
- **Cost:** a filter for one thread alone is judged as if it were for all, as before, so some more are refused. A child without a window keeps all that it reads.
- **What is left:** the lists are kept by hand, and an inherited filter is not tried for these calls.
- **Attempts to break it:** a tester's notes: tried a killing filter on all threads for each of 372 call numbers, with a child, a grandchild and a child that outlives the
  job. Of those that the stock run survives, each was refused, worked, or ended with 78 and the call's name (six). No silent death, but see the first line for `setuid`.
