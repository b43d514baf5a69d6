# A hard limit on addresses

**The problem.** [No job started](bugs/no-job-starts-under-a-hard-limit.md) under a hard `ulimit -v`. A Python job with a budget of 128 MiB had these reservations:

| For | Without a limit | Under one, of the limit less 1.25 GiB |
|---|---|---|
| The far range | 16 TiB | 42/64 |
| The runtime's local heap | 528 GiB | 1/64, and at least 66 MiB |
| Frames, for any budget that the machine could hold | 126 GiB | 10/64 |
| Frames for split lines' write-backs | 16 GiB | 3/64, and at least 96 MiB |
| The heap's table | 8 GiB | It follows the far range |
| The cache's tables | 0.8 GiB | The same |
| The rest of the libraries' range, under a hard limit on the stack | Terabytes | Nothing |

The agent had 1.4 GiB, nearly all of it glibc's arenas. Under a limit it now has two of those.

## The options

| Option | Verdict |
|---|---|
| Map each line as it is committed | It would let a heap have nearly the whole limit, and might survive a later `prlimit`. But every growth and release would take the address space's lock, and forks, protections and stray reads all rely on one registered mapping. A plain job would pay, or there would be two ways. Not built |
| Run such a job locally | It ignores the budget, which the scheduler enforces |
| **Reserve a part of the range, once** | [Built](../crates/cache/src/address_plan.rs). A worker already served only a part, so the cache needed little. Without a limit nothing changes |

## What else had to give

- **The general arena** had an eighth of the range, which would be all that a heap of small blocks could have. It now has half of a small range, and large blocks spill into it. A *yard* for small mappings had 16 GiB.
- **The cache's tables** stay whole, as compiled loops index them by any far address. They set the floor of 2 GiB, and a worker needs a second set.
- **The program's own limits.** The kernel's are usually shifted by what the runtime has mapped, which a ceiling leaves no room for. So both stay at the ceiling, and the program's are noted. A step learns both at its `exec`.
- **A step under a lower limit than its job's** stays local as before, and has all of that limit.
- **With a hard limit on the stack too,** the libraries' range cannot be reserved, so code that is loaded later could set a handler unseen. Tuned loops are then off.

The shares are guesses, not measurements. Speed under a limit was not measured.

## What was tried

| Limit | A Python job with a forked worker and a step |
|---|---|
| `-v` of 2 GiB; or `-v` and `-d` of 3.8 GiB with a hard stack | Right, but the worker stayed local. By the sums it then had only the little that was not reserved, so such a child now gives up the far addresses that it has not inherited |
| `-v` of 8 GiB | Right, and all were far |

Under 7.6 GiB, a numpy array of 1.3 GiB and a pool of two were right. With `--local-memory 4GiB`, the parent's peak was 0.94 GiB.
A `prlimit` from outside still starves its target, as that has reserved its addresses by then.
