# A step starts its runtime only when it needs far memory

## The problem

Every program that a job started, even `true`, started 64 placeholder threads and then 28 or more real ones, before its `main`. Tests from outside found four bugs with that one cause:
[process ids wrapped](bugs/steps-wrap-the-process-ids.md), [Chromium crashed](bugs/chromium-crashes-as-a-step.md), [`make -j24` could not fork](bugs/small-steps-use-up-the-limit-on-processes.md), and
[a script's loop took ten times as long](bugs/every-small-step-takes-ten-times-as-long.md).

## The design

A step is [dormant](../crates/runtime/src/job/dormancy.rs). Before `main` it does only what must come before the program's code: it takes over the C library's symbols, signals, `fork` and `exec`, and reserves the far addresses.
It calls the agent once, for the job's shared state and its port, and waits there for room in the budget as before. It has no process slot, so the agent measures it from outside.
Its mode is that of a small forked child, which the runtime already knew. When it has allocated 8 MiB it starts what it used to start at once, tuned loops included.

| Question | Chosen | Rejected |
|---|---|---|
| A step that starts a thread | It stays dormant, and any thread may start the runtime later | Starting at its first thread, as a forked child does. `sort`, `git` and `rg` would still take 92 ids. A forked child must, as it begins all its globals anew; a step has none to begin anew |
| Other threads during a start | They run on, and wait only if they need the runtime | Halting them. One may hold a lock of glibc's that `pthread_create` needs |
| A step that gives up a right that a start needs | It starts just before that call, and is then as every step used to be | Opening the userfaultfd and the agent's socket ahead. Every step would have descriptors of ours, and could close them |
| A bare `mmap` or `setrlimit` | The gatekeeper [hands it back](../crates/gate/src/handing_back.rs) | Leaving it local, as for a forked child. An allocator that makes its own calls would escape the budget |
| The far addresses | Reserved, and checked again at the start | Left free. A program's hinted mapping would land there, and keep it local |
| Which calls the inherited seccomp filters forbid | The first process tries them, and shares the answer | Each step tried them with twelve forks, so in Docker it took 104 ids |

### What a late start had to be made safe against

- **The dynamic linker's lock.** Rust's standard library calls `dlsym` for its first thread. A library's constructor holds that lock, and may wait for the thread that is starting the runtime. Our `dlsym` now reads glibc's table without it.
- **The program's own `malloc`.** A start comes under its lock, and needs the linker's lock for thread-local storage, whose holder may be in that `malloc`. Such a step starts at its first thread.
- **Affinity.** Our threads would inherit that of a bound OpenMP worker. The caller gets the step's first processors back for the start.
- **Look-ahead** must know of every protected page in the program's image and stacks. Those calls are [noted](../crates/runtime/src/mappings/hidden.rs), and told afterwards. Handlers have their stand-ins from the beginning.
- **The main thread's end** takes `/proc/self/mem` with it, so the start comes just before.

**What is left:** for some milliseconds a start holds a few low descriptors. A thread that closes or replaces descriptors which it does not own, at that very moment, could break it. [The standard ones](bugs/late-start-takes-a-closed-standard-descriptor.md) are guarded.

### Wrong guesses

- That the limit on data would behave as the one on addresses. The reservation does not count as data, so a step under `ulimit -d` stayed local. `limits_on_memory_count_the_programs_own` caught it.
- That nothing but the budget read the process slots. `farside status` named the newest step by them; a test caught that too.
- That `fork` always resets the lock on the list of streams, which our handler takes. It does so only in a process that has had a second thread, as every process with the runtime used to. So a forked child's second thread hung in `fopen`.
  An expected failure that could no longer check showed it, after the change had landed. The test is `a_small_steps_forked_child_can_open_a_stream_on_another_thread`.
- That this would cure Chromium. It reserves gigabytes at once, and so has our threads all the same. It also took [hiding them](bugs/rust-program-loses-its-time-zone.md).

## The placeholders stay, for a start only

A start cannot be undone half way, so [64 placeholders](bugs/child-without-room-for-threads-ends-the-job.md) still come before it. Only a process that needs far memory now pays for them. Three ways to delete them lost, on paper:

| Way | Why not |
|---|---|
| Undo a start whose thread finds no place, by a retreat | That resets the local heap's locks, which the program's other threads may hold. An earlier [attempt](bugs/small-step-has-a-jobs-limits.md) hung in 12 runs of 12 |
| Read the limits, and skip them where there is ample room | A container cannot see its ancestors' `pids.max`. A wrong guess ends a job that works today |
| Wait until a place is free | The job's own steps may be holding them all |

## Cost

The aim was 2 ms more than a stock step. **It has not been shown, and is probably missed.** All figures are from four cores of a machine with a load of 85 to 150, so only their ratios mean much.
They are for `/bin/true` in a loop of bash's, which is the job's first process.

| | Stock | Local children | Before | Now |
|---|---|---|---|---|
| The fastest 1% of 600 steps | 0.8 to 1.2 ms | 3.1 to 3.3 ms | 15.5 ms | 5.6 ms |
| The median | 3.9 to 4.2 ms | 7.1 to 7.3 ms | 26.6 ms | 10.7 ms |
| Process ids | 1 | 1 | 92 | 1 |

A trace of 200 steps shows where the time goes. It took each gap between two system calls at its fastest fifth, and the tracing itself about doubles them.

| Part | Time | Local children pay it too |
|---|---|---|
| The fork of a parent that has 28 threads and 160 mappings | 1.7 ms | Yes |
| The child's way to its `exec` | 1.1 ms | Mostly |
| The `exec`, which takes those mappings down | 1.4 ms | Yes |
| Loading the libraries, with 8,000 relocations in ours | 1.6 ms | About two thirds |
| Looking up and redirecting symbols | 0.7 ms | No |
| Calling the agent | 0.3 ms | No |
| The rest of our constructor | 1.5 ms | No |

These cuts were made on the way. The machine was too busy to time each, so the figures are counts, or shares of a profile.

| Cut | Saves a step |
|---|---|
| `yaxpeax-x86` in place of `iced-x86`, which built its tables at run time to decode three instructions | 512 KiB of heap. With the next row, 0.9 of the 1.5 ms that the profile had in our code |
| No `dlsym` for a name that only glibc defines; each library's tables are found once | See above |
| Our threads have stacks that glibc does not know, so a forked child does not take them over | 27 page faults of 411 |
| The local heap's locks are read after a fork, not tried; early buffers are used again | About 25 page faults |
| The gatekeeper tells a program without a runtime by its size, not by its list of mappings | Most of a 0.36 ms wait. This came after the first table |

Half of what is left is the fork of a first process that has a whole runtime. Two cures remain untried: to let the first process be dormant too, and to preload a small library that loads the runtime only for a start.
Keeping our threads' stacks out of a fork was rejected: `parking_lot` links them into a table that a worker goes on using.

## A second round of cuts

**The aim is still missed.** A step is about a tenth quicker, and takes three to four times as long as a stock one. [`small-step-costs-several-stock-ones`](../tests/bugs/small-step-costs-several-stock-ones/run) is expected to fail.

The load is `name=$(basename …)` in bash, with four cores to itself on a machine with a load of 150. Each figure is the middle one of eight alternate runs of 300 steps.

| | Stock | Local children | 01e3fd62 | Now |
|---|---|---|---|---|
| The fastest 5% | 1.1 ms | 2.3 ms | 4.0 ms | 3.6 ms |
| The median | 1.4 ms | 2.9 ms | 5.0 ms | 4.6 ms |
| The worst run's median | 1.7 ms | 3.3 ms | 6.7 ms | 5.8 ms |
| Page faults | 140 | 227 | 382 | 380 |
| Stops at the gate | 0 | Not counted | 6 | 3 |

For 600 calls of `basename` and `date`, the best of three took 3.2, 2.9 and 3.7 s before, and 2.6, 2.9 and 2.6 s now, against 0.6 to 0.9 s stock.
No cut could be timed by itself, so the gains below are read from a profile or a trace of the code before it.

| Cut | Saves a step |
|---|---|
| The C library's code is opened once for all five diversions | 8 calls of `mprotect`, 0.17 ms |
| If no other library defines a name of ours, a look-up goes straight to glibc's table | Hundreds of walks over all libraries, about 0.2 ms |
| The runtime's stack is opened, and not its guard closed. The far addresses are tried by an `mmap` that always fails. glibc is not asked for an action that the kernel has just told | Three stops at the gate, 0.09 ms each |
| The list of mappings is read only if the dynamic linker may have loaded a second C library. `status` is read once, and `statm` gives the sizes | 2 readings of `maps` and 3 of `status`, for 2 of `statm`; about 0.2 ms |
| The filter jumps over the rules of other calls | At most 0.09 ms. Every call that has a rule gains, in any job |
| Only the local heap's shards that were ever used have their locks tried. `is_locked` turned out to write | About 9 page faults |
| A fork leaves out the guard pages of our threads' stacks | 28 of 160 mappings |

Those add up to more than was gained. They were taken under a profiler, which slows each call.

### What stands in the way

This is a trace of 300 steps after about half of the cuts, by the median of each gap between two calls. Traced, a stock step took 2.1 ms, and ours 6.3.

| Part | More than stock |
|---|---|
| The fork of a parent with 28 threads, the `exec` that takes its copy down, and the parent's faults afterwards | 1.3 ms |
| The child's way to its `exec`: faults in our code, and 92 sockets to close | 0.6 ms |
| The dynamic linker: two stops at the gate, and 44 faults for 8,900 relocations | 0.6 ms |
| Our constructor, with 0.2 ms for the agent's answer and 18 copied pages of glibc's symbols | 1.8 ms |

Local children pay 1.5 of the 2 ms that the aim allows, without loading anything of ours. So it cannot be met while the script's own process has a whole runtime. A dormant first process, and a small preloaded library, are both still untried: each is a redesign.

| Also tried or weighed | Outcome |
|---|---|
| The runtime's crate as one unit of code generation | 3 faults fewer, for 27 s more of each build. Not kept |
| Ordering the code that a step runs | It could save up to 100 faults, each of which maps 16 pages. Not built: most of those functions are instances of generic ones, whose symbols differ only by a hash that changes with each build |
| `close_range` for the sockets, or `process_vm_readv` in the gatekeeper | Under 0.1 ms each. Not built: sandboxes may kill for either |
| Asking the agent while the constructor works | Not built: nearly all of that work needs the answer |

**A wrong guess:** that fewer faults meant a better build. One build took 360 to 400 of them, by whether its library had been copied or was as the linker had written it, and by the layout of its code. The table compares two copies.

## The budget

Sixteen steps of 7 MiB each were started at once beside a process that filled a budget of 256 MiB. Their sum was sampled every 20 ms.

| Steps are measured | Peak | Time over the budget |
|---|---|---|
| By themselves, as before | 252 to 272 MiB | Up to 0.08 s |
| With the other local processes, every 0.1 s | 275 to 283 MiB | 0.16 to 0.19 s |
| [Every 5 ms](../crates/supervisor/src/agent/tree/new_steps.rs) until those count them, as now | 272 to 287 MiB | 0.06 to 0.10 s |

Three more runs, two of the old code and one of the new, showed over 430 MiB, for up to 0.17 s. Those samples probably counted the child of a `vfork` as well as its parent.
