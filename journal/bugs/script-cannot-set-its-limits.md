# A script could not set its limits, and did not see them

**Status:** mended.

- **Found by:** a test of scripts from outside.
- **How it showed:** `ulimit -v` and `prlimit --as` failed with `EPERM`. In a forked child they succeeded, and nothing could be mapped afterwards. Every process saw a raised limit on open files, and under `ulimit -n 1024` could not open 1,000.
- **Cause:** the kernel counts the runtime's addresses and descriptors as the program's.
- **Fix:** [the kernel's limits on memory are higher than the program's](../../crates/runtime/src/limits.rs) by what the runtime has mapped, and the far heap is checked against the program's. Unmapping the reservations instead would have made
  every step after a `ulimit -v` local. The soft limit on files is [raised only while a descriptor is made](../../crates/shelter/src/file_limit.rs), and ours lie above it. Under a hard limit of less than 4,096 that leaves no such room, a step's runtime retreats at once.
  A first draft of the test demanded that a forked child's shared mapping of 2 GB fail under a limit of 300 MB. It does not, as the child lacks some of the runtime's tables and so has that much more room.
- **Test:** `steps.rs`, in all three positions. `process.rs` demanded the refusal, and now demands success.
- **Cost:** under such a hard limit a step's tuned libraries run as if untuned, and say so. Each new descriptor takes three more system calls.
- **Attempts to break it:** after `ulimit -v`, bash could map nothing once it had tried to run a script with no `#!` line. Such a file no longer gets the true limits.
  Limits before numpy, Java, Node, SBCL, Go and three allocators held.
- **A limit that another process set,** as by `prlimit --pid`, left its target unable to map anything. If the setter has the runtime, it now lifts that limit as for an `exec`, and the target's far heap reads it at each large allocation, which costs two system calls.
  The test is `another_of_the_jobs_processes_may_set_them`, seen to fail without the fix. **Open** for [a setter without the runtime](../../tests/bugs/prlimit-from-outside-starves-a-process/run): the target is not told, and may not raise a hard limit again.
- **A bug of that fix,** found by a test from outside: the limit stayed lifted if the target then ran a program without the runtime, as a supervisor's child does. Such an `exec` now asks the kernel. The same test has the case, and the finder's script passes.
  Reading a local process's vast limit gave too little, so only lifted ones are now corrected; another process's soft one can still be a few MiB off.
  By reading, a limit that is set in the middle of such an `exec` is still lost, and a target that cannot become far is bounded only from its next `exec`.
- **The lost limit** now has [an expected failure](../../tests/bugs/limits-on-memory-go-wrong-at-an-exec/run), which aims at that moment and lost 231 of 1,000. No fix was tried: the target would have to announce its `exec` to the setter.
