# What must never be far, and how the runtime knows

A thread that faults while it holds a lock of the cache waits for itself. So all that the runtime touches must be local,
although the runtime *is* the process's `malloc`. A flag that says "inside the runtime" is the usual cure, and is not
enough.

| What | Why the flag misses it | Cure |
|---|---|---|
| Our Rust allocations | Compiled loops enter without setting it | A global allocator on glibc's own entry points |
| Our `mmap` and `madvise` | Likewise | The return address is in our library |
| Tables of thread-local variables, link maps | The program's `pthread_create` and `dlopen` allocate them | The return address is in the dynamic linker. Standing in for `dlopen` would change whose run path it searches |
| The same, under a program's own `malloc` | They never reach ours | Our variables are found without the tables |
| Records of our thread-local destructors | glibc calls `calloc` at first use. Under jemalloc that deadlocked, inside jemalloc's own `mmap` | We keep that list ourselves |
| Our threads | They start with the flag clear | `pthread_create` knows our start routines by address |
| A coroutine's stack | It is the program's | The slow paths move to a local stack; compiled loops run their original code |
| A thread's stack from `malloc` | It holds the thread's variables | The thread gets a local one of the same size |

Looking at the return address and the mode costs 2-3 ns a pair of calls outside a job (`heap-out-of-band.md`).

## Protections

The kernel moves only pages that are readable and writable, so at first `mprotect` on far memory did nothing. That is
wrong for a program that catches the signal, or runs generated code. Now a line with a protected page stays local, up
to a quarter of the budget, and the job's loops stop using sections, whose look-ahead reads any mapped address. A
reservation's lines are read-only until they are opened. What is left:

- `PROT_NONE` on more than 64 KiB is taken for an allocator's way of decommitting, and is not enforced.
- A file cannot be mapped over part of a far mapping: that fails, and says so.
- Mappings under 256 KiB, and those made by raw system calls, stay local.
