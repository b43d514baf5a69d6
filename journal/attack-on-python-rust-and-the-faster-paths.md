# An attack on tuned Python and Rust, the last fixes, and the faster paths

Two hours, by someone who wrote none of them, from 72056f73 on. The 16 cores had a load of 50 to 270, so no time here is a measure of speed.
Most changes were tried on their branches, shortly before they landed.

*Under faults* means that every few seconds a lender was paused, killed or sent SIGTERM, or the job was suspended. The next fault came once `status` saw no risk.
Each program's output was compared with its stock build's.

## Found

| What | State |
|---|---|
| A step that `syscall(SYS_execve)` or a bare instruction had started was not announced, nor was one of another user. If both helpers were killed in its first seconds, a rerun elsewhere started beside it | [Mended](bugs/static-leftover-publishes-after-a-rerun.md), and tried again |
| Beside an agent that was stopped or gone, `status` showed 2 to 10 MiB at risk for good, once a drained lender had been killed. It compared with a size that was no longer listed anew | [Mended](bugs/status-counts-unseen-data-as-safe.md#a-slab-that-has-no-witness) |
| Now that the gate stops `setuid` and its kin, a static step's plain `seteuid` fails with `EINTR` under a timer without `SA_RESTART` | [Mended](bugs/another-users-child-ends-the-job.md#no-instruction-is-spared), but for a change of the real user |
| Scattered stores crawl while another thread forks without a pause: about 10,000 a second, and 8 GiB written in 70 s for a table of 80 MiB. So it is at 72056f73 | Open. No answer was wrong. The cause was not looked for |
| The checker's budget of 48 MiB never let a stream fetch in large pieces, so no fault had met those | It has the tour `long-sweeps` |
| Four planted bugs no longer applied | They apply again. They were not played |

## Held

| What | Load |
|---|---|
| The outside reproducers of wrong answers, at 72056f73 | 9 of 9. The one of [NaNs' signs](bugs/tuned-nan-has-another-sign.md) still shows |
| Tuned numpy, pandas and scipy, under 37 faults | 77 operations on 6 million keys: NaNs with payloads, both zeros, dates, and reversed, strided and misaligned arrays; indices out of range |
| pandas' counts and groups by parts, under 38 faults | 90 operations on 4 million groups, some empty; masks, `min_count`, two columns |
| Tuned Rust: planned, general and restless, under 62 faults | Panics and guards inside loops, a sort that panics, atomics, mutexes in rows, maps, enums and channels |
| Calls in loops | 19 loops whose callee is harmless in the profile. In the real run it writes the table or the indices, moves it, throws, forks, recurses or hands over to another thread |
| Shapes of joins and graphs | 25 results. In the real run cursors, keys and outputs overlap, chains are relinked, and comparators write |
| Uneven records, stores that an idle core sends, and cheaper sectors | Records of 3 to 56 bytes that overlap; a read, fork, thread, `free` or `realloc` straight after a long scatter; two bytes across two sectors; texts that change |
| Coroutines, fibers, computed jumps and protection faults, with LTO | And NaNs' signs were the same locally, planned, general and restless |
| Redirected replies and deep rings | 24 faults beside sweeps of 1 GiB, among them cut, half-written and damaged frames |
| Old lines that are copied ahead | 38 forks, with up to three generations alive, while the parent swept on one or three threads, discarded and remapped |
| The new size classes | 75,000 calls on three threads, at and around powers of two |
| The verdict on a slow lender | Two jobs left it within 11 s, and a third at once. Three of the five others were then killed in turn. The verdict ended with the jobs |
| Limits on memory, and changes of user | 4 limits, 3 kinds of program and 10 ways to start it; 14 ways to change user, in small, far and static processes |
| Static steps and reruns | 18 other ways to start one, such as `vfork`, a `memfd`, a script, the loader and a daemon |

## The outside check of the promises

It ran from a copy with two changes. A `null` in `status` no longer crashes its judge, and never passes for safe. And `jobs-given-up` wakes its suspended job after 8 s, as a rerun now waits for one.

| Commit | Seed | Scenarios | Result |
|---|---|---|---|
| 545040c9 | 88101 | 11, `agent-lost` and `faults-overlap-suspended` among them | All held: 2,544 answers and 84 faults |
| 88f5b57d | 91723 | All 57 | **55 held, and two did not.** None of the 26,740 answers, under 285 faults, was wrong |

In `family` and `faults-overlap-family` the job ended with status 78, as the lenders had no room for the old bytes that its forked workers could still read.

- **It repeats,** and is older than the faster paths: at 72056f73 both end in the same way on that seed, within five requests of the same place. There a worker's sync also failed with `ENOMEM`.
  With the copies ahead of a sweep taken out of 88f5b57d, one run each, `faults-overlap-family` ended at the same request, and `family` held. So that one is near the edge, and four runs cannot show whether those copies move it.
- **The cluster was full.** That seed keeps three snapshots alive while the heap is rewritten, and [each can cost the whole heap again](../docs/jobs/sizing.md). `family` had used 1,748 of 2,240 MiB, with 448 kept for repair.
- **With lenders twice as large,** both held, and took at most 1,932 and 2,304 MiB. That was a diagnosis, and does not make them pass.
- **[A quarter of that room was not needed](narrowing-snapshots.md),** as it turned out later. A `fork` reserves no room for those bytes, and a store cannot be refused. So a full cluster ends the job, where promise 5 would have it refuse an allocation.

## Wrong guesses

The [copies ahead of a sweep](fork-keepers.md) were first blamed for those two ends, and for the crawl beside forks. All three are older.

Two alarms were the tests' own. The checker reported stale cells in a table of 1,200 MiB, but its client has room for the picks of 1,024, and crashed on the same requests without Farside. It now refuses such a table.
And a sum differed from a stock build that had been compiled without `-march=native`.

## Not tried

A verdict that a job with a slow link of its own spreads to others, growth under a cgroup's limit, and links between real machines. The fixes of `pagemap`, of libraries under LTO, of a second C library and of hooks on `munmap` were only read.
