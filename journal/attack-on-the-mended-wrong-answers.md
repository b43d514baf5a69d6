# An audit of the mended wrong answers, and attacks on those that nobody had tried

At 902e5cdf an outside list named 21 losses, wrong answers and leaks (W), 13 eased tests (E) and 7 mismatches with Linux's and etcd's documents (M).
Someone who wrote none of the fixes went through it at 0c93a12f, and attacked each fix whose page recorded no attempt. The load was 70 to 300 on 32 cores.

## Found

| What | State |
|---|---|
| A leftover that hands over to a forked child every 4 ms was missed by both of the agent's looks for a job's last process. The job counted as ended, its rerun started at once, and the leftover published after it. No fault was needed. At 400 ms it was seen | [Mended](bugs/background-subshell-leaves-its-job.md#a-step-that-keeps-handing-over-to-a-child) |
| `farside status` never returned to 0 beside a job that was suspended while an allocation waited. The checker's `faults-overlap-on-abc` met it on seed 801027 | [Mended](bugs/status-counts-unseen-data-as-safe.md#a-request-that-waits), unless two hosts were lost since the last clean look |
| Since the gate judges a change of user by its argument, glibc's `setresuid` can fail with `EINTR` under a timer in any program without the runtime, and glibc then aborts if there are threads. At 0c93a12f only static programs did | Open, as [that fix's price](bugs/another-users-child-ends-the-job.md#no-instruction-is-spared) |
| The checker's tour `replaced-jobs` failed on seed 802011, in four runs of five. With one of six lenders paused, a rerun's reservation of 420 MiB needs 472 with its margins, and 467 were left beside a job of 114 | [An open bug](bugs/reservation-waits-for-another-jobs-extra-copies.md). The tour is unchanged |

## Held

| Fix | Attack |
|---|---|
| `status --json` | Five clusters of three to six lenders, beside a job that allocates, frees and forks. Two to five faults at once: paused lenders, an emptied or paused etcd, and a stopped job, agent or first process. Whenever the status then gave 0, every paused lender and one more host were killed, and the job checked every word. 95 of 234 looks gave 0, and nothing was lost |
| Static leftovers | 15 forms, with all helpers killed and a rerun in another container: a daemon, a leader that has exited, an undumpable one, a replaced agent, etcd emptied before and after, all lenders restarted, the grace passed, a cancellation, and two reruns |
| A child of a job that wakes without etcd | 8 forms: a grandchild, an orphan, a far worker, a rewritten heap, a read under way, a new step, a second suspension, and a guardian that is not stopped |
| TLS by default | Lenders on an address, on `0.0.0.0` and on `[::]`, in a namespace whose packets were all searched for a mark that is in every page. 10 GB of writes, a child's reads, repairs, caretakers' clones and bridges had none. With `--tls=false`, 53,000 packets had it |
| KSM | Eight ways to ask for it, in a first process and a worker, among them `process_madvise` and arguments with high bits set. No mapping was both mergeable and write-protected |
| A vanished machine's connections | Cut in mid-traffic, all 38 ended within 165 s, with and without TLS. A job that was only stopped kept all of its own for 330 s |

So did these later changes, on their branches or just after they had landed:

| Change | Attack |
|---|---|
| [Narrowed snapshots](narrowing-snapshots.md) | Trees of up to four processes, three deep, which overwrite, discard, unmap, move and sync parts of 120 MiB, each against a model of every page. 650 forks and 1,100 syncs under 262 faults |
| The search for a job's last process | The leftover that hands over every 4 ms, five times |
| The status's numbers, and its count of requests | The same oracle on six more seeds |
| pandas' merges and selections | 112 operations on up to 3 million rows: six types of key, NaNs, both zeros, reversed columns, and five kinds of join. They gave the wheel's bytes under 76 faults |
| Two threads' scatters side by side | Four threads store their own bytes and fields in the same packed rows, and then each other's. Lenders had four threads. Four runs under 11 faults |

## Not tried

- A real cgroup's limit, and etcd 3.6 or later. Neither was at hand, so both fixes rest on reading.
- The repair that never ended has only the simulator's stories, and the queue of a stopped agent only its own test.

## Wrong guesses

- The first 19 forms of static leftovers proved nothing: their shell still lived, and ended the step when the gatekeeper died. Only a step that has been left behind needs the record.
- A worker's inherited lines do become mergeable. They are not write-protected until they are adopted, and lose the advice then.
- One run of the oracle ended by `SIGHUP`. The shell that had started it exited while the job was stopped, and a stopped `sleep` gets the same.
- Generated programs cannot be run under faults, as their driver takes any message of a lost lender for a failure.

## The list

*Attacked* means by someone who did not write the fix. The linked page has the tests and the attempts.

| Row | State | Attacked |
|---|---|---|
| W1, [replaced jobs](bugs/replaced-job-publishes-before-it-hears.md) | Mended, but for a job that is frozen and out of reach at once | Three times |
| W2, [background steps](bugs/background-subshell-leaves-its-job.md) and [static ones](bugs/static-leftover-publishes-after-a-rerun.md) | See above | Three times |
| W3, [containers](bugs/containers-pass-for-hosts.md) | Mended, but where a runtime hides the boot id | Yes |
| W4, [the endless repair](bugs/refused-repair-outdates-the-lenders-clones.md) | Mended | Only by new seeds |
| W5, [a waking job's child](bugs/forked-child-ends-a-job-that-wakes-without-etcd.md) | Mended | Here |
| W6, [unseen data](bugs/status-counts-unseen-data-as-safe.md) | Mended | Three times, and here |
| W7 and M1, [KSM](bugs/merged-far-pages-lose-their-protection.md) | Mended | Here |
| W8, [libraries' order](bugs/as-needed-libraries-load-in-another-order.md); W9, [`DT_HASH`](bugs/linked-librarys-close-is-skipped.md); W14, [pipes](bugs/table-in-a-coroutine-differs.md) | Mended | Yes |
| W10, [fibers](tuned-frames-on-fibers.md) | Mended, but for [a few kinds of function](../docs/reference/limits/memory.md#stacks), which have no reproducer | Yes |
| W11, [small children's signal](bugs/small-childs-bare-calls-go-unseen.md) | Mended | Yes |
| W12, [limits at an `exec`](bugs/script-cannot-set-its-limits.md) | Mended; one rare `exec` is refused | Yes |
| W13 and M3, [holes](bugs/unmapped-far-pages-keep-their-bytes.md) | Mended | Yes |
| W15, [NaNs](bugs/tuned-nan-has-another-sign.md); W16, [`pagemap`](bugs/pagemap-calls-evicted-pages-untouched.md); W17, [a debugger](bugs/debugger-shows-false-values.md) | Runs repeat, and unseen reads fail. The rest has no cure, and three expected failures | W15 and W16 |
| W18, [a second C library](bugs/child-reads-zeros-with-many-fork-handlers.md) and [a collapse](bugs/collapse-zeroes-a-newborn-childs-pages.md) | Mended | Yes |
| W19, [another user's child](bugs/another-users-child-ends-the-job.md) | **In part.** It gets no userfaultfd, but can end its job, and exceed the quota for a while | Yes |
| W20, TLS, [the secret](bugs/confined-child-is-given-the-secret.md) and [`MADV_DONTFORK`](bugs/dontfork-and-dontdump-are-ignored.md) | Mended | Yes, but for the renewed keys |
| W21, [old objects](bugs/old-objects-are-trusted.md), [soft-dirty bits](bugs/soft-dirty-bits-are-lost.md) and [hooks](bugs/open-mpi-ranks-crash.md) | Mended, but for old bitcode in the system's folders under `-flto`, and a tracker outside the job | Yes |
| E1 to E10, and E12 | [Back in their first forms](changed-tests.md#a-second-reading-at-af9df4fd) | Read twice |
| E11 | Three loads are back. Five `qsort`s and `overwrites.c` are expected failures | Read twice |
| E13, [the seeds](bugs/rare-seeds-of-the-simulator-fail.md) | All 18 pass. Five do so because the model gained the job's deputy | Read twice |
| M2, [restarted calls](bugs/served-call-restarts-on-old-kernels.md); M4, [dead machines](bugs/dead-machines-connection-lingers.md) | Mended | Yes |
| M5, [cgroups](bugs/budget-leaves-no-room-in-its-cgroup.md); M6, [the queue](bugs/stopped-agents-queue-fills-up.md); M7, [etcd's flags](bugs/etcds-experimental-flags-are-going.md) | Mended | No |
