# A few hundred forked children, or a full table of descriptors, ended the job

**Status:** mended, but for [a race with another thread](../../tests/bugs/README.md).

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** status 78 with 400 living children under a hard limit of 1,024 open files, or at a `fork` with no descriptor to spare.
- **Cause:** each child took three descriptors in the job's server and three in the gatekeeper, and left one file waiting in a socket, which counts
  against the same limit. A fork made its socket in the program's table. The rule: a stock `fork` needs no descriptor.
- **Fix:** the limit is on one table, so files that do not fit go to [annexes](../../crates/shelter/src/overflow_tables.rs): threads with tables of their own. Beyond a sixteenth of
  the limit, a child keeps its own userfaultfd open instead of having it wait in a socket. The job and each child keep
  [five spare numbers](../../crates/runtime/src/fork/spares.rs), and a fork lifts the soft limit while it needs to.
- **Test:** `forks.rs`: `forks_need_no_descriptors_of_the_programs`; seen to fail without the fix.
- **Cost:** five descriptors in each process, and a thread for every few hundred children under such a limit. Each use of a file in an annex is a round trip to that thread.
- **What is left:** a thread that opens files while another forks can take the freed numbers, and the job then ends as before.
  The gatekeeper could put the socket at a spare number without freeing that, though only in the job itself. That was not built.
- **Attempts to break it:** a tester's notes: 250 children under a limit of 300, forks under a soft limit of 0 and hard limits of 8 to 32, `closefrom`, and `dup2` over
  the spares in the job held. A child with a hard limit of 20 opens 12 files instead of 16, as documented. A fork in a child whose hard limit is 0, or that has replaced
  all its spares and has one number free, ends the job with 78, as at 42b093a.
