# Charging a job's costs to source lines

## The problem

A job noticed thrashing in one way only: 2,000 scattered faults a second for five seconds. Tuned jobs thrash in other ways.
`hooking` takes one fault in 14 s, and 689,000 misses in the shared cache. The notice named no line, the statistics put all faults
"elsewhere" and all shared misses under "unforeseen", and they were written only at a normal exit, which a thrashing job seldom reaches.

## How to see a thread without its knowing

These were ruled out by reasoning, and not built:

| Way | Why not |
|---|---|
| A timer's signal | It takes a signal and a stack from the program, can make `epoll_wait` fail with `EINTR`, and is blocked while the runtime holds a lock. |
| `ptrace` from the agent | A stop also makes `epoll_wait` fail, it keeps debuggers out, and Yama may forbid it. |
| `perf_event_open` | Debian and containers forbid it to ordinary users, and it does not see a thread that sleeps. |
| A clock and a counter in every path | Two readings of a clock cost more than many of the calls do, and a counter does not know the calling line. |
| Unwinding in the job | Line tables would count against the budget. The agent of a small Rust job holds 22 MB. |

So threads cooperate. Each has a byte that says what it is doing: running the runtime, looking ahead, waiting, or serving a miss. A fault's
handler sets it on behalf of the faulting thread. A sampler reads all those bytes every 10 ms, which gives the times, and asks one thread
for its stack. That thread copies 16 KiB as it returns to the program. A thread in a fault or a long wait cannot, so the sampler reads its
stack, by the registers in `/proc/self/task/ID/syscall`. Those lack the frame pointer, so the unwinder searches for a return address when it needs that.
Events are counted exactly, and now and then one is sampled; the totals are divided in proportion to the samples.

The sampler, and the thread that rewrites `--stats`, have descriptor tables of their own. Otherwise a file that they open a hundred times a
second could take the number that the program is about to give to `dup2`.

The agent unwinds with `.eh_frame`, and charges the innermost line of the user's own code. Rust jobs at first had no lines at all: cargo strips
debug information from a release build unless the profile asks for it. `cargo farside` now drops that flag, so a small Rust job is 16 MB.

## What counts as thrashing

The first rule was that far memory takes 80% of the time of the threads that are not idle. It was wrong: `join` and `rollup` at 8% local both set it off.
A tuned loop's cache misses move into its look-ahead, so little time is left in its own code. These are percentages of the threads' time in a typical
second of each job's worst phase, with 4 threads, on a machine that was busy with other work:

| Job | Faults and misses | Waiting for what was asked ahead | Look-ahead and runtime | Own code |
|---|---|---|---|---|
| `join`, 4 GiB at 8% | 1 | 24 | 63 | 12 |
| `rollup`, 4 GiB at 8% | 0 | 58 | 26 | 16 |
| `pagerank`, 4 GiB at 8% | 0 | 8 | 64 | 27 |
| `neighbour_sets`, 1 GiB at 8% | 40 | 3 | 48 | 9 |
| `arg_sort`, 1 GiB at 8% | 43 | 48 | 9 | under 1 |
| `hooking`, 1 GiB at 8% | 70 | 16 | 11 | 3 |
| `csv_join`, 1 GiB at 8% | 95 | 1 | 1 | 3 |
| `join`, 4 GiB at 2% | 98 | 1 | under 1 | 1 |

No limit on the last column parts `join` from `neighbour_sets` safely, but the first column does. So serving a miss became an activity of its own, and each
kind has its own allowance for a second of the program's own code: 2 s of faults and misses, 10 s of look-ahead and runtime, 20 s of waiting. The verdict is on
the last 5 s, over half of which must be bad by themselves. With this rule the three core jobs at 4 GiB were silent, `join` with little to spare (10% in its
own code, against the 8% that it needed). The five others, and `volcano`, were named within 7 s of the start of their trouble. Sixteen busy threads were not tried.

Whether a thread outside Farside is working or asleep comes from the kernel's `schedstat`. Time spent waiting for a core counts as work there, as it does in the samples.

## What it costs

On the three core jobs and `volcano`, with 4 threads, the sampler took 0.4-0.7% of one core, the reports to the agent 0.1-0.35%, rewriting the file 0.1-0.15%, and the agent
0.35-0.75%: at most 0.45% of the four cores in all. The cost of setting the byte in each slow call was below what the busy machine could resolve, and was not measured.

## What it does not see

- A hit in the shared cache counts as the program's own time. Marking it would add to the cheapest call that there is.
- Threads that spin count as working. Fifteen that spin for ever at a barrier hide one that thrashes.
- A task that a thread pool has stolen may have no frame of the user's on its stack. It is charged to the package's line, such as `rayon-1.12.0/sort.rs:174`.
- A stack that is itself in far memory is not read, so only a fault's own instruction is known there.
- With 80 runnable threads on 32 cores, the lenders starved, and a tuned `join` was once said to thrash: it had spent 93% of its time on far memory.
