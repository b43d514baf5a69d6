# A job as a tree of processes

**The problem.** A script, `make`, joblib and Dask did all their work in local memory: 1.5 GB in a budget of 250 MiB, which on a real node is the kernel's killer.

## Results

Single runs of a joblib script with two workers and a peak of 1.5 GB, in 250 MiB, on a busy machine. Sizes were sampled from outside. All answers agreed.

| Pool | Seconds | Sum of the processes, MiB |
|---|---|---|
| Threads, in one process | 3.9, 3.9 | 232 resident |
| `loky`; `spawn` | 5.3; 4.3 | 228; 223 resident |
| `fork`; `forkserver` | 3.5; 4.1 | 183; 160 proportional |
| `fork`, before workers had heaps | 2.9 | 1,514 resident |

`loky` misses the mark of 1.25 times one process; we did not separate its own start from ours. A Dask `LocalCluster` of 1,043 MiB took 3.3 s in 400 MiB, and 2.7 s all local.
A hundred `cat`s in a row took 1.18 s, against 0.21 with local children: 9.7 ms each, for a mark of 10. Most of that starts and ends some 40 threads.

## Decisions

| Decision | The other options |
|---|---|
| A heap's number lies in the high bits of the job's id. Holds, leases and the exit go by job | An entry in etcd for each process, as `exec` had: thousands of writes for one `make`. This deleted the handing over of holds |
| A new program starts its runtime at once, and calls lenders after 8 MiB | Starting it late would spare `cat` the threads. But tuned loops must know of every handler and protection, so they could not run |
| A forked child starts one late, after 8 MiB, and runs untuned | At each fork it would cost 10 ms, and threads would break `fork` followed by `unshare` |
| A worker's heap takes the addresses that its parent never used, and each ancestor serves its own | Copying the parent's heap costs its size for each worker. Paging the worker from outside needs shared mappings, whose meaning differs at a fork. A second copy of the library would have fresh globals, but one process cannot have two gates |
| Globals belong to a *generation*, which a worker begins anew | A list of resets, which the next global would have missed |
| Locks by futex in the heap, the cache and the runtime | parking_lot keeps waiters in one table, and those of threads that a fork has left behind stay in it. The sections still use it, and never run in a worker |
| One diversion of glibc's `execve` | Stand-ins for `system`, `popen`, `posix_spawn` and the rest. Leaving `LD_PRELOAD` in the environment would break 32-bit, musl and sanitized programs |
| Shares, the quota's sum and the job's end live in shared memory, without a lock | Asking the agent, which may be stopped or dead. The quota is then exact on each allocation |
| Shares are max-min fair among the busy, and rise only as others shrink | In proportion to heaps, a small scheduler would have had 8% of its Python objects local |
| Local processes count for at most half of the budget | One large static step would have made every far one thrash, and the budget would be broken all the same |
| The job outlives its first process only if a child has far memory | Until the last descendant: a leftover `ssh-agent` would keep the reservation for ever |

## Wrong guesses

- **That a worker's own cache was all that counted.** Four workers of a parent with a full cache took 689 MiB in 400. They had inherited 320 MiB of dirty lines, which stay local however much the parent evicts,
  and their windows took the budget again. The parent now evicts all but a quarter before a fork, and the windows have a quarter: 379 MiB. Both stop after the first fork if no child becomes a worker.
- **That the first process could wait half a second at its exit** for a child that it had just started. `daemon` then returned late enough to change a test's output. The agent waits instead.
- A child that had called the agent, and then chose to be local, kept a seat with a size of 0, and was never named.
- A worker's start called `dlsym`, which cleared the program's `dlerror`.
- Clearing the sampler for a worker gave every main thread two slots. Its faults then went uncounted, so a loop was neither relieved nor named. Two older tests showed it.

## Not done

Workers run untuned. What they write of inherited memory stays local.

## Attempts to break it

**What broke:** [a worker's start](bugs/worker-starts-beside-other-threads.md), beside its other threads, after `unshare`, and with few descriptors. No run gave a wrong byte or left memory on a lender.

**What held:**

- During a worker's start: timers whose handlers read inherited memory, `SIGSTOP`, and `SIGKILL` at 60 different moments. Before it: `closefrom`, `setuid`, `chroot` and lowered limits.
- Workers whose threads allocate, map, fork, spawn, exit and set handlers; jemalloc, tcmalloc, mimalloc, C++ and Rust; 120 workers at once; 320 programs at once; scripts nested 120 deep.
- 31 of 32 torture cases, moved into workers. The other lowers its limit to 64 files, which a far process refuses.
- A daemon that forks again, and a worker whose parent exits or calls `exec`. What they inherit becomes local, and exceeds the budget.
- Killing each of three generations; stopping or killing the agent; three nested jobs; a container's first process.
- A tuned program as a step and as a forking parent. Python's `fork` and `forkserver` pools while a lender was killed; `loky` and Dask.
- Six workers that raced for a quota of 300 MiB got 288. Steps went on beside a stopped step, and beside a paused lender, which cost each up to a second and a half.

**Slow:** a tuned program whose workers gather and scatter at random, in inherited and in new memory, had not finished after 80 s with arrays of 48 MiB.

**Not tried:** a user who is not root, a limit on threads, and lenders that are cut off.
