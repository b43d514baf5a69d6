# A script could not set its limits, and did not see them

**Status:** mended, but for a limit that meets an unusual `exec`.

- **Found by:** a test of scripts from outside.
- **How it showed:** `ulimit -v` and `prlimit --as` failed with `EPERM`. In a forked child they succeeded, and nothing could be mapped afterwards. Every process saw a raised limit on open files, and under `ulimit -n 1024` could not open 1,000.
- **Cause:** the kernel counts the runtime's addresses and descriptors as the program's.
- **Fix:** [the kernel's limits on memory are higher than the program's](../../crates/runtime/src/c_library/limits.rs) by what the runtime has mapped, and the far heap is checked against the program's. Unmapping the reservations instead would have made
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
  By reading, a target that cannot become far is bounded only from its next `exec`.

## A limit that was set during an `exec` was lost

A test that aims at that moment lost 231, 186 and 118 limits of 1,000. There were three races: the setter lifted a limit after the target had read its own for the last time; the target wrote back a value older than the setter's; and the setter saw far addresses that were gone when it wrote.

| Option | Verdict |
|---|---|
| Keep the limit in the memory that the job shares, locked across the `exec` | Not built. A small forked child has no slot there. A supervisor that stops its child, limits it and continues it would wait for ever. A robust lock is released before the mappings are replaced, so the setter would still see the old ones |
| Mark each process with a runtime by a special limit, which `prlimit` exchanges atomically | Not built. Every `exec` would have to remove the mark, even in jobs without limits, and a bare one cannot |
| The target announces its `exec` by a mapping | Not built. The child of a `vfork` would leave it in its parent |
| **The target announces it by a descriptor that closes at the `exec`** | Chosen: 0 of 1,000. Each side writes and then looks, so nobody waits. The target also uses the old value that `prlimit` returns as a compare-and-swap |

A child's `exec` through `syscall` lost even its own limits, and now gives the kernel the true ones.
Two loud faults were mended with it:

- **After a failed `exec` of a local program** nothing could be mapped. The limits are now lifted again. A hard one cannot be without privilege, so `E2BIG` is foreseen, as missing files already were.
- **A limit that arrived between a step's `exec` and its runtime's start** ended the job with 78. The step now runs locally, under that limit.

The tests are in `steps.rs`, and run `limit_at_exec.c`. All five of its cases fail at 902e5cdf.
A child's `exec` of a local program costs about ten more system calls.

**What is left:**

- Under a hard limit, an `exec` that fails for another reason, such as `ETXTBSY`, leaves its caller unable to map. The calls fail with `ENOMEM`.
- A target announces no `exec` if it has no free descriptor, or goes around the C library's functions. A small forked child that makes it by a bare instruction, which no thread of ours sees, keeps lifted limits.

**Attempts to break it.** `posix_spawn` of a local program, followed by `prlimit`, kept 100 limits of 100. The last two points above were then reproduced:

- [Lost limits](../../tests/bugs/limit-on-memory-is-lost-at-an-unusual-exec/run): 3 of 3 after a small forked child's bare `exec`. Without a free descriptor or through `syscall`, up to 11 of 1,000.
  The gatekeeper sees that bare `exec`, but cannot undo the lift: only the child knows by how much its soft limit is raised. Handing the call back by `ptrace` would pass the tracer's signal mask to the next program. Neither was built.
- [`posix_spawn` of a step, followed by `prlimit`](prlimit-after-a-spawn-ends-the-job.md), ended the job in 3 runs of 3, of up to 300 steps each. So it did at 902e5cdf. It takes a `prlimit` that comes some milliseconds late.

## A name in place of the descriptor

The notice of an `exec` is now the calling thread's name. The kernel replaces that after the mappings, as it closes descriptors, but it needs none to be free. `syscall` shows it too.
Of 1,000 limits, 26 were lost through `syscall` and 25 without a free descriptor; now none are. A process whose seccomp filter would kill it for a `prctl` shows no notice.

A small child's bare `exec` under a limit is refused, with a message. These were weighed, on paper:

| Option | Why not |
|---|---|
| The gatekeeper sets the true limits | It cannot know the soft one. Only twelve bits of a limit are free, too few for the shift |
| Hand the call back, make the limits true, and restart it | The gatekeeper must then tell the second stop from the first, and a child that cannot be traced needs the refusal anyway |
| Lift a limit for whoever has the runtime's library mapped, so that a starting step does not end the job | A process that has the library but runs locally would lose its limit silently, which is worse than status 78 |

The three tests in `steps.rs` failed before the change. **What is left,** by reading: a limit that another process sets in the microseconds of a bare `exec`.

## The gatekeeper sees each program start

That last race is closed from the other side. The filter stops the `arch_prctl` by which every C library and Go set up their first thread. If the new program has no runtime and its limits are still lifted,
[the gatekeeper lowers them](../../crates/gate/src/limits.rs). A setter that lifts them later finds no far addresses at its second look, and sets the true ones itself.

| Option | Verdict |
|---|---|
| Show the notice for a bare `exec` too | Only a process's own threads can rename it, and a small child has none of ours. A failed `exec` would leave the name changed |
| The gatekeeper polls until the `exec` has ended | The program would run for a moment without its limit |
| Use the stop at the C library's `mmap` | It misses static programs |
| **Stop at `arch_prctl`** | Chosen. It costs each new program one round trip to the gatekeeper |

The notice stays, for programs that never make that call and for those whose limits the gatekeeper may not change. The test is `a_supervisors_limit_on_memory_holds_during_an_exec_by_a_bare_instruction`; before the change it lost 73 limits of 1,000.
