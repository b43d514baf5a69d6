# An attack on the job's process

After the holes that [a test from outside](exits-from-rewritten-code.md) found had been mended, someone who wrote none of the
mends attacked promises 1 to 3 and the budget again, from the documents and the code. This page says what held and what broke.
The programs that became tests are the cases of [process.c](../tests/programs/process/process.c), which
[`process.rs`](../tests/e2e/tests/processes/process.rs) runs tuned, with 96 MiB of data in 48 MiB, against the stock build.

## The earlier reproducers

Thirteen need no failing lender. They were run once, unchanged, on c12cf17.

| Reproducer | Result |
|---|---|
| `zerocopy`, `longjmp-from-handler`, `cancel`, `mprotect`, `raw-syscalls`, `fork-snapshot`, `scout-fp`, `scout-guard-page`, `small-stack`, `kernel-mutexes`, `relaxed-store-never-seen` | As stock |
| `coroutine-tune` | Tunes |
| `budget` | **Did not reach its point.** Its four lenders of 3 GiB now set room aside for repair, and refused both heaps (4 GiB of small blocks, and 4.9 GiB). On twelve lenders of 1 GiB, its peak resident size plus page tables was 41,420 and 44,648 kB, within 49,152. |

## What broke

Nearly all findings are of one kind: the mends had listed the calls that concern
*memory*, but the runtime also shares the program's descriptors, limits, privileges and children.

| The program | What happened | What happens now | Case |
|---|---|---|---|
| Closes or replaces descriptors by `syscall()` or by an instruction, as `close_range` usually is | The runtime's went too: a panic, or status 71. With the userfaultfd closed, the kernel fills far memory with zeros, and a program that read at once got **a wrong value** in 4 of 5 runs | Those routes pass the gate, and skip the runtime's descriptors. For routes that it cannot see, a copy of the userfaultfd waits in the gatekeeper's socket | `closing_*`, `replacing_*` |
| Installs a seccomp filter that forbids `socket` and `connect`, or kills a thread that calls `ioctl` | **A hang**, until our limit of 30 s. Forbidding `sendmsg` ended it with status 69, blaming healthy lenders | The filter is [run](../crates/gate/src/trial.rs) on [the calls that the runtime needs](../crates/runtime/src/system_calls/sandboxes.rs). If it would stop one, it is refused with `EPERM`, and a message names them | `filter_*` |
| Sets `RLIMIT_NOFILE` to 0 | `poll` then fails, so every lender seemed dead: status 69 | A limit below the number of the runtime's descriptors is refused likewise | `forbidding_new_files` |
| Limits `RLIMIT_AS` or `RLIMIT_DATA` to 4 GiB | The far range counts, so every later `mmap` and `pthread_create` failed, unexplained | Refused likewise | `limiting_*` |
| Gives a thread its own table of descriptors | Nothing in our run. But that thread would not see sockets opened later, and could send heap data to whatever had their number | Refused likewise | `leaving_the_file_table` |
| Is a subreaper, or the first process of a container, and waits for all of its children | **A hang:** it had adopted the agent and the gatekeeper, which end only after it | A go-between that `wait` ignores [stays as their parent](../crates/supervisor/src/os/detached.rs) | `waiting_for_all_children` |
| Calls `setuid`, and later `fork` and `exec` | The child ended with status 78, for it could open no userfaultfd | The job keeps `/dev/userfaultfd` open from its start | `changing_user` |
| Sets a handler in the child of a `vfork` | **The parent ran the child's handler,** as they share our table of handlers | That child's handlers are its own, and its `_exit` no longer runs the job's last checks | `handler_set_after_vfork` |
| Calls `MADV_DONTNEED` on a read-only page, within 2 MiB of a robust mutex that it holds | **`SIGSEGV` in the runtime.** The line could not be made whole, so the runtime fell back to writing zeros | The pages are replaced in the split line | `changing_pages_next_to_a_held_mutex` |
| Makes pages writable and executable while other threads protect, discard and fork | `ENOMEM` without a message, in 1 of 15 runs. We did not find the cause. From the code, one failed attempt to evict a split line was enough | It tries for half a second, and then says why it refuses | `neighbours_and_forks` |
| Forks while another thread protects pages | The child ended at once with status 78, in 13 of 55 runs. Testing a page for pins unmaps it for a moment, and a fork in that moment lost its line | Forks and that test exclude each other | `barrier_with_forks` |
| Protects a page for which another thread's tuned loop has buffered stores | **The job died of `SIGSEGV`**, in 3 of 115 runs. A core dump showed a drain, which blocks all signals, storing there | The runtime never blocks `SIGSEGV`, so the program's handler opens the page and the drain goes on | `barrier_with_forks` |
| Uses up `vm.max_map_count` | Rust's abort, "memory allocation of 256 bytes failed" | It goes on, or ends with status 78 and a message that names the setting | `running_out_of_mappings` |

`barrier_with_forks` passed its first few runs, and we had listed it as having held. Its two failures showed only when it was repeated
many times at once under the restless governor. After both mends it passed all of 150 such runs.

For filters we considered two other ways. Refusing all of them would stop the many that forbid only `execve` or `ptrace`. Editing a
filter to let the runtime through would silently weaken a sandbox.

## What held

Each was compared with its stock build, in 48 or 64 MiB.

| | |
|---|---|
| Protections | Four threads that share every line, and protect, discard, remap and lock their own pages against a model. Protecting a whole heap that a living child shares. A terabyte of reservations. |
| Forks | From a signal handler, inside a tuned loop, and between a `vmsplice` and its reader. Children that `realloc` and `free` while the parent's threads allocate. After `chroot`. `daemon`, whose child outlives the job. |
| Libraries | Boehm's collector, plain and incremental, and jemalloc with immediate purging and a background thread; both tuned and untuned. |
| Threads | `exec` and `exit` among busy threads. `setgid`, which signals every thread, every 2 ms during tuned loops. |
| Tools | `strace -f`, and `run` in gdb. |
| The budget | 12,000 short threads; 750 protected pages, each alone in its line; every other page of 128 MiB protected. The highest resident size plus page tables was 44,280 kB of 49,152. With 2,000 threads at once their stacks do not fit, and the job says so. |
| The governor | With `FARSIDE_GOVERNOR=restless`, which changes modes at random: the tests `process`, `mappings`, `exits`, `speculation`, `tuned` and `differential`. A C++ program of two threads with appends, updates, scatters, locks, atomics and exceptions, ten times: alone, under a timer, and with forks or changes of protection. A Rust program whose loops panic, start commands and overflow their stack. Reading how versions hand over found nothing. |
| The gatekeeper | Killed, it ends the job with status 78 and a message. |

## What is left

- A large mapping that is made writable and executable before it has been written is granted, as compilers of code at run time need,
  and is local as it fills. 100 MiB of it took a job in 48 MiB to 110 MiB. The job says that it is over its budget.
- The filter's trial uses typical arguments, and leaves out calls that the runtime makes only around a `fork` or to write its statistics.
  A filter that tells the runtime's calls apart by other arguments can still end or hang the job. One that a job inherits is tried [only for `process_vm_readv` and `mbind`](bugs/sandbox-without-debug-calls-kills-job.md).
- A shared library's own `syscall` instruction can still close the runtime's descriptors one by one. The job then ends, with a poor message,
  but reads no zeros (`closing_each_from_generated_code`).
  A write barrier that does not first synchronise with the storing threads can therefore miss it.
- From reading: a collector that finds written pages by the kernel's soft-dirty bits would be misled by eviction, so [such a job is ended](bugs/soft-dirty-bits-are-lost.md).
