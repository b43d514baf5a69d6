# System calls that change a mapping

## The problem

The kernel knows far memory as one anonymous mapping that is mostly missing. Left to itself, it applies a call only to the
pages that happen to be local. A test from outside showed four results of that:

- `MADV_DONTNEED` by `syscall()` returned 0, and 53,248 of 65,536 pages came back with their old bytes.
- A reservation that was opened by a raw `mprotect`, or by `pkey_mprotect`, lost all 256 stores made to it.
- `mprotect` returned 0 and was not enforced: a write barrier saw 0 of 64 dirty pages. We had kept protected lines local, up
  to a quarter of the budget, and had taken any large `PROT_NONE` for an allocator's way of giving memory up.
- Look-ahead read past the end of a batch into a guard page behind a global array, and the job crashed.

So the runtime has to see every such call, however it is made, and protection has to work on memory that is not local.

## Seeing every call

Only the last of these was built and measured. The others were rejected on the kernel's documented behaviour.

| Way | Why not |
|---|---|
| Standing in for the C library's functions | Misses the `syscall` instruction, which rustix and liburing use, and glibc's calls to itself |
| userfaultfd's `REMOVE`, `UNMAP` and `REMAP` events | There is none for `mprotect`. The cache's own unmapping would wait for a reader too, while it holds a line |
| Syscall user dispatch | It selects by the instruction's address, not by the call, so each of libgomp's futexes would be a signal. A blocked `SIGSYS` kills, and a signal frame does not fit a small fiber stack |
| seccomp with `SECCOMP_RET_TRAP` | The same signal. And a filter outlives `exec`, so a child that used our addresses would be killed |
| **seccomp with a listener** | Chosen. The caller just sleeps, on whatever stack and with whatever signal mask |

The filter stops only calls that match [a short list of rules](../crates/gate/src/rules.rs), most of which look at the address.
A filter cannot be removed, and only one in a process can have a listener. So the listener belongs to a *gatekeeper* process,
which lives as long as any descendant does. It forwards a job's calls to that job, passes the job's verdicts on, and lets everybody else's proceed. A job
that another has started joins the same gatekeeper. The runtime's own calls pass the filter by coming from one fixed address.
A secret in a spare register would have been simpler, but it would stay in that register for the program's next call.

The wrappers that allocators use, and `syscall()`, are served on the calling thread by the same code.

| Nanoseconds a call; the best of 7 batches, in two runs on a crowded machine | Stock | In a job |
|---|---|---|
| A call with no rule (`getppid`) | 94, 116 | 100, 126 |
| A call whose rule does not match (inline `madvise` of a global) | 146, 148 | 252, 320 |
| `madvise` of far memory by the wrapper | 152, 161 | 624, 673 |
| The same by an inline instruction | 151, 158 | 8,100, 9,800 |
| Protecting a dirty far page, and opening it again | 3,600, 3,800 | 19,800, 21,500 |

## Protecting memory that is not local

The kernel keeps protection for a range of addresses, and checks it before it reports a missing page. So it can enforce the
program's `mprotect` as it is, with the right `si_addr`, whether or not the page is local. Three things had to follow.

**Eviction.** `UFFDIO_MOVE` takes only pages that are plainly readable and writable. Pages that cannot be written are now copied
out and dropped, through `/proc/self/mem` if they cannot be read either. A copy would miss a device's later write to a pinned
page. So pages are tested for pins as they lose the right to be written, by moving them out and back; a pinned one stays.
The first version ceded such a line (below), which failed, as a line that is split into pages cannot be made whole while one is pinned.
The copy had a bug that lost data in about one run in fifty of `protection_while_others_read`. It skipped pages that were already
in the empty frame, and a stray read can map zeros there. (We suspect the sampler's read past the top of a stack: it was always the
same frame.) With a thread that makes such reads on purpose, none of 8 runs gave the right answer; since the cure, all do.

**Pages that can be neither moved nor copied** are those that are under a protection key, locked, or
replaced by a file. Their 2 MiB line is *ceded* to the kernel, and is ordinary local memory until the last such page is gone. If its
bytes would leave the cache less than a quarter of the budget, the call fails with `ENOMEM` and a message.

**Rewritten loops.** Buffers and slivers would go round the kernel's check, and look-ahead would trip over it. Before, one protected
page switched all sections off for good. Now only its line is *restricted*: accesses there run in place. A read-only line is still
streamed and gathered from. A thread may be reading ahead in a line just as another protects it, so `mprotect` first waits for
the look-ahead calls that are under way. Those pay two plain stores and a load; the waiter pays for the barrier, by `membarrier`.

## The table

Each case of [calls.c](../tests/programs/mappings/calls.c) runs in 48 MiB by all three routes (the wrapper, `syscall()`, an inline
instruction), and must print what its stock build prints. "Says why" means a line on standard error, the first time.

| Call on far memory | What happens | Test |
|---|---|---|
| `mprotect`, `pkey_mprotect` with key -1 | Enforced, also after eviction, also against the kernel's own accesses | `protection_outlasts_eviction`, `protection_while_others_read`, `protection_under_stray_reads` |
| … with a handler that opens the page and retries | Works, from several threads | `write_barrier` |
| … as guard pages in blocks from `malloc` | Work, and are lifted when a large block is freed | `guards_of_fiber_stacks` |
| … on pages that a device has pinned | They stay local | `protection_of_pinned_pages` |
| … with `PROT_EXEC` | Works. Pages that are writable too move to a frame that is made executable for the moment | `generated_code`, `large_writable_code` |
| … in or next to a rewritten loop's data: far, global, or on a stack | The loop faults where the stock one does, and nowhere else | [loops.c](../tests/programs/mappings/loops.c) |
| `pkey_mprotect` with a key | The lines are ceded | `protection_keys`. **It has never run:** our machines have no keys |
| `mmap` with `PROT_NONE`, then `mprotect` or `MAP_FIXED` | Lenders' memory is taken as pages are opened, and given back by `MAP_FIXED` with `PROT_NONE` | `reserve_then_commit` |
| `mmap` of a file or shared memory with `MAP_FIXED` | Works; the lines are ceded | `files_at_fixed_addresses` |
| … while other threads read there | They see the old bytes or the new | `file_mapped_while_others_read` |
| `mmap` with `MAP_FIXED` where the program has nothing mapped | Works, unless the addresses are `malloc`'s: then `ENOMEM`, and says why | `advice.rs`, `refused_calls` |
| `mmap` with `MAP_FIXED_NOREPLACE` | Likewise, or `EEXIST` | `placement_and_queries` |
| `munmap` | Frees the range, with all its attributes | `reserve_then_commit`, `generated_code` |
| `mremap`, with any flags, from far to local or back | Works, and keeps the protection. To move keyed or guard pages is `ENOMEM`, and says why | `moving` |
| `mremap` that may move a plain local mapping, and makes it 256 KiB or more | The mapping becomes far | `grown_from_a_small_mapping` |
| `MADV_DONTNEED`, `MADV_DONTNEED_LOCKED`, `MADV_FREE` | Zeros, whatever the protection, which stays; `MADV_FREE` may keep mapped pages. Pages on the lenders become [holes](cache-engines-by-faults.md) | `every_advice`, `purging_parts_of_lines` |
| `MADV_GUARD_INSTALL`, `MADV_GUARD_REMOVE` | Work, by way of `mprotect` | `guard_advice` |
| `MADV_DONTFORK`, `MADV_DONTDUMP` | [Kept by the runtime](bugs/dontfork-and-dontdump-are-ignored.md) | `advice.rs` |
| Advice on speed; `MADV_POPULATE_*` | Checked, and ignored | `every_advice` |
| `MADV_REMOVE`, unknown advice | `EINVAL`, as in the kernel | `every_advice` |
| `MADV_WIPEONFORK`, `MADV_HWPOISON`, later kernels' advice | `EINVAL`, and says why | `refused_calls` |
| `process_madvise` | As `madvise`, range by range | `advice_by_process` |
| io_uring's `IORING_OP_MADVISE`, on any address | `EACCES` | `refused_calls` |
| `mlock`, `mlock2`, `munlock`, `munlockall` | The lines are ceded, and taken back | `locking` |
| `mlockall`; `mlock` of too much | `ENOMEM`, and says why | `refused_calls` |
| `mseal` | `EPERM`, and says why: a sealed line could never be evicted or freed | `refused_calls` |
| `shmat` with `SHM_REMAP`, `shmdt` | Work; the lines are ceded | `shared_memory_segments` |
| `msync`, `remap_file_pages` | The kernel's own: they concern only files, whose lines are ceded | `files_at_fixed_addresses` |
| `mincore`, `move_pages`, `migrate_pages` | The kernel's own. They see what is local, and change no byte | `placement_and_queries` |
| `mbind` | Ignored | `placement_and_queries` |
| `prctl`: `PR_SET_VMA`, `PR_SET_THP_DISABLE` | The kernel's own. Eviction copes with a mapping that they have split | `placement_and_queries` (our kernel has no `PR_SET_VMA`) |
| `brk` | Local, as ever | `placement_and_queries` |
| The program's own userfaultfd | `EBUSY` to register, `EINVAL` to unregister | `refused_calls` |
| In the child of a `fork` | It inherits protections and files. `mremap` copies what it moves to local memory. If the job serves it, `MADV_WIPEONFORK` and guard advice fail, as do a bare `MADV_FREE` and a bare `mremap` that grows | `attributes_in_a_forked_child`, `forked_descendants_*` |
| In a program that the job starts, or becomes | The kernel's own, even at far addresses; or that job's, if it is one | `children_stay_ordinary`, `a_job_may_start_another` |

The loops' test has teeth. Without the wait for look-ahead, its `guards` case crashed, and so did one of three runs of `racing_guards`.
Without restrictions, `guards` crashed and `barriers` printed wrong results. By hand, a job that used the Boehm collector in incremental
mode, and then started Node.js and a JVM, printed what its stock build did.

## What cannot be had

- **io_uring's operations pass no filter,** and a polled ring needs no system call at all. Only the userfaultfd's `REMOVE` event would
  show an `IORING_OP_MADVISE`, and it cannot be switched on later for the few jobs that have a ring. So every ring is made with
  restrictions that allow everything else. A ring takes only one set, so a program cannot add its own.
- **A stopped call can fail with `EINTR`.** The kernel lets a signal interrupt it until the gatekeeper has taken it, and restarts it
  only if the handler has `SA_RESTART`. The call has then done nothing. In a loop of inline `madvise` under a 1 kHz timer without
  that flag, 56 and 77 of 10,000 calls failed so. The listener's `SYNC_WAKE_UP` flag did not end that (16 to 24 failures).
  The handler cannot restart it, for the call's number is gone by then.
  The wrappers of `mmap`, `munmap`, `mremap`, `mprotect` and `madvise`, and `syscall()`, are never stopped in a job.
- **Without `CAP_SYS_ADMIN`, a filter needs `no_new_privs`.** Set-user-id programs that the job starts gain no privileges.
- **One listener.** Under a sandbox that has its own, a job ends at the start with status 78. A job's own gets `EBUSY`.
- **If the gatekeeper is killed,** the job ends with status 78 and kills its forked children. Its other descendants' stopped calls fail with `ENOSYS`.

## What still differs

- Look-ahead hears of a hole in the program's globals or stacks, unless a bare instruction made it.
- A guard from `MADV_GUARD_INSTALL` reports `SEGV_ACCERR`, not `SEGV_MAPERR`, and counts towards `vm.max_map_count`.
- Another thread's rewritten loop feels a new protection at its next acquire or miss. Until then it may use what it has buffered.
- Ceded lines are local memory, so `farside_sync` does not copy them, as it does not copy a stack.
- A new mapping is far only if it comes by the C library's `mmap`. Others are local, and come out of the budget.
