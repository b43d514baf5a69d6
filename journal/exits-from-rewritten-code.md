# Every way out of rewritten code

A test from outside found three faults of one kind. `siglongjmp` out of a signal handler lost up to 31,000 buffered stores, and
`farside_sync` then returned 0. A deferred `pthread_cancel` acted inside the runtime's own `read`, with the program's mutex held.
And the runtime took 14,152 bytes of a fiber's stack of 8,192. We had thought about the exits that the pass can see, and no others.

So we listed the ways, and wrote [one program](../tests/programs/exits/exits.cpp) that takes each of them out of three loops: one that
appends, one that scatters and one that updates. Before the changes below, 77 of its 126 cases went wrong.

## The design

1. **A stay in a nest, and every call into the runtime, is a [critical section](../crates/critical/src/section.rs).** That is a counter
   in the thread. Our [stand-in](../crates/runtime/src/signalling/signals.rs) for each handler finds it set, blocks signals, and sends its own again.
2. **Nests [poll](../crates/pass/src/rewrite/polls.rs).** If a signal is waiting, the loop leaves its frame between two iterations, just as it does
   around a call. The kernel then delivers the signal to a thread that holds no lock of ours and has no store in a buffer. The stand-in jumps to the
   handler. What that does is no concern of ours, so `longjmp`, `swapcontext` and the unwinder have nothing to drain. Resuming looks the frame up
   again, which is why a fiber may come back on another thread.
3. **The runtime works on [its own stack](../crates/critical/src/stack.rs),** one for each thread. The fiber above now uses 256 bytes.
4. **The runtime's `read`, `poll` and the like are [plain system calls](../crates/runtime/src/c_library/uncancellable.rs),** so none is a cancellation point.
   An asynchronous cancellation is a signal, and gets the stand-in too.

| Option that lost | Why |
|---|---|
| The stand-in drains the buffers and runs the handler at once | Our first plan. At an arbitrary instruction a log entry has an address and no bytes, and a stretch has its cursor in a register. Draining would write garbage, and a handler that returned would go on into freed buffers. |
| Drain in `longjmp`, `setcontext`, `exit` and the unwinder | The same half-written state, and a hand-written switch calls none of them. |
| Close the windows, and wait for the next miss | It needs no polls, but a loop that spins on a flag which its handler sets never misses. |
| Block signals for the whole stay | Two system calls around each call in a loop, and the loop would still have to ask. |
| Disable cancellation in each call | Two atomic operations on the miss path; and enabling it again acts at once on an asynchronous request. |
| Stop every `rt_sigaction` at the gate | Every child would pay, and a stopped call can fail with `EINTR`, which no shell expects. The gate stops only an executable's own instruction. |

A nest that has let a signal in [stays for 10 ms](../crates/sections/src/polls.rs) before it lets in the next, because leaving often wastes a window of
look-ahead. Under a timer of 100 µs, half a million updates take 0.3 s with that rule, and had not ended after 20 s without it.

**Wrong guess: that a list of the library's imports shows every cancellation point.** The list was clean and `cancel-deferred` still failed: the
`getrandom` crate finds glibc's function by `dlsym`. Nonces now come from the system call.

## The table

The tests are in [`exits.rs`](../tests/e2e/tests/tuning/exits.rs). Each way runs tuned, with 64 MiB of data in 48 MiB, for a cursor, a scatter and a gather, against the
stock build. Unless the row says otherwise, the job's statistics must show that stores went through that buffer.

| Exit | What happens | Way in the test |
|---|---|---|
| The loop ends or returns | It leaves its frame | `return` |
| A callee throws, or panics in Rust | The frame was left before the call | `callee-throws`; Rust in the [fuzzer](differential-fuzzer.md) |
| A callee calls `longjmp`, `pthread_exit` or `exit` | The same | `callee-jumps`, `callee-ends-thread`, `callee-exits` |
| A callee switches fibers, and is resumed on another thread | The same; the loop resumes with that thread's frame | `callee-switches` |
| A handler reads what the loop stored, and sets a flag that stops it | It runs after the drain, and sees every store | `handler-reads` |
| A handler calls `siglongjmp`, `longjmp`, `_longjmp`, `__longjmp_chk` or `setcontext` | Nothing is left to lose | `handler-siglongjmp` and so on |
| A handler throws, or changes its `ucontext` | The same | `handler-throws`, `handler-redirects` |
| A handler calls `exit`, with `atexit` functions and `thread_local` destructors; `_exit`; `pthread_exit` | The same | `handler-exits`, `handler-_exits`, `handler-ends-thread` |
| A handler calls `farside_sync` or `fork` | They cover the loop's stores | `handler-syncs`, `handler-forks` |
| A handler blocks for ever | Other threads see the loop's stores | `handler-blocks` |
| A handler is interrupted by another, which jumps | Neither is in a critical section | `handler-nested` |
| Fibers are preempted by a handler, and move between threads | Each is outside its nest when it is suspended | `handler-swapcontext`, `handler-switches-by-hand` |
| A handler is set by `signal`, `sigset`, `sysv_signal`, `syscall` or the executable's own instruction | It gets the stand-in, and reads back as the program's | `handler-by-*` |
| A handler is set by a shared library's own instruction | [The same](system-calls-by-bare-instructions.md) | `handler-by-library` |
| A handler is set by a private name of glibc's, or by a second copy of it | [Each copy is diverted](bugs/second-c-library-ends-a-tuned-job.md), so it gets a stand-in | `handler-by-private-name`, `handler-by-old-name`, `handler-by-second-library` |
| A handler is set by an instruction that the gate takes for glibc's | A look at all handlers, each second and at exit, ends a tuned job with **status 78** | `handler-by-a-double` |
| A signal has to wait, and the user's queue is full | **Status 78**, and a message | `signals-overflow` |
| A signal finds the thread in glibc's allocator | It waits. After a thread's last destructor it goes to another thread; that has no test | `signals-meet-the-allocator` |
| A C++ new-handler calls `longjmp` | The jump leaves the nest first | [`new_handler.cpp`](../tests/programs/exits/new_handler.cpp) |
| A handler runs a tuned loop on an alternate stack of `AT_MINSIGSTKSZ` + 512 bytes | The runtime moves to its own | `handler-on-least-stack` |
| Signals find the thread in the runtime | They wait. Queued ones keep their order and their values | `handler-jumps-often`, `signals-queued`, `signals-tick` |
| Deferred cancellation | It acts only at the program's own points | `cancel-deferred`; `the_runtime_imports_no_cancellation_point` |
| Asynchronous cancellation | It acts at the next poll | `cancel-asynchronous` |
| A thread of `PTHREAD_STACK_MIN`, a fiber of 512 bytes | The runtime moves to its own stack | `stack-least-thread`, `stack-small-fiber` |
| A fiber whose stack is far | Its loops run their original code, unbuffered | `stack-far-fiber` |
| The loop raises `SIGBUS`, `SIGSEGV` or `SIGFPE`, and the handler jumps out | The thread had not buffered its stores | `sigbus-jumps`, `sigsegv-jumps`, `sigfpe-jumps` |
| That handler reads the heap or syncs, mends the cause and returns | Likewise, so it sees every store. The loop goes on | `sigsegv-returns`, `sigsegv-reads`, `sigsegv-syncs` |
| That handler throws, or returns somewhere else | Nothing is left to lose | `sigsegv-throws`, `sigsegv-redirects`, `sigsegv-jumps-unseen` |
| That handler is set while the loop runs, and jumps out | Setting it waits until the loop has drained | `sigsegv-jumps-late` |

## Faults

A signal that the loop's own instruction raises cannot wait for a poll, and finds the buffers half written. Nothing at run time can tell how far a stretch
had got: that is in registers that the optimiser chose. So a program that recovers from faults must not have had stores in buffers,
nor [loads](bugs/fault-handler-changes-loaded-values.md).

| Which programs run without buffers | |
|---|---|
| **All that have such a handler, other than that of Rust's standard library** | Chosen, though [crash reporters are now spared](crash-reporters-keep-their-buffers.md). They paid too: unbuffered, 20,480 random stores and a sweep took 9 s, against 0.2 s for 16,384 buffered. |
| Those whose loops touch memory that might fault | It would spare few: that is any mapped input file, and any division. |
| None: the pass records progress at each store | It would stop appends from being vectorised, and every kind of buffer would need a drain that leaves it usable. Not built. |
| Threads that have called `setjmp` or `getcontext`, if there is such a handler; and all threads after a first fault | Our first choice. The handler of that first fault [read old values](bugs/fault-handler-reads-old-values.md). |

## What it costs

The job's own processor seconds, with one thread and 512 MiB of data in 128 MiB: the median of 24 runs, each made at the same time as its
counterpart. The machine was overloaded, and single runs were up to 30% from the median, so this shows only that the cost is not large.

| Job | User, before | User, after | User and system, before | User and system, after |
|---|---|---|---|---|
| `join` | 2.79 | 2.84 | 3.87 | 3.86 |
| `rollup` | 0.87 | 0.86 | 1.69 | 1.64 |

## What is left

- A handler that is set through glibc's own function but round ours, and taken away again within a second, may go unnoticed.
- A handler's `ucontext` shows the poll, so a profiler that samples by `SIGPROF` charges a nest's time to `farside_leave`.
- A signal waits for the end of one call of the C library on a string, however long that is. [All else is bounded](bugs/inner-loop-never-hears-signal.md).
- A fault inside the runtime's own copying has no test.
