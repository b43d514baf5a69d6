# System calls that keep a reference to memory

## The problem

We had assumed that the kernel uses far memory in two ways: by faults, which we serve, and by pins, which make a page
refuse to move ([clean lines](cache-clean-lines.md)). A test from outside showed two more. `MSG_ZEROCOPY` delivered 2,072,576
wrong bytes of 2,097,152, all from elsewhere in the heap. A robust mutex never reported its dead owner, and one with priority
inheritance aborted the job. So we went through every call that we know of. The kernel has five ways:

| Way | Why it needs care | What Farside does |
|---|---|---|
| **Fault** | It does not. | Serves it. |
| **Pin** | The page must stay. | Sees that it will not move. Its line is *stuck*: it stays mapped, and is tried again later. |
| **Counted reference** | The page moves all the same, and its frame was then used for another line. | If the kernel only reads through it, gives frames back to the kernel instead. If it may write, [waits or tests](#references-that-write). |
| **Write without waiting** | The fault never reaches us, and the write fails. | *Wires* the page: it stays mapped and writable for as long as the kernel may write. |
| **Other access without waiting** | Likewise. | Nothing. The call fails with an `errno`. |

The runtime sees the calls at [the gate](../crates/gate/src/rules.rs), however they are made, unless a row says otherwise.

## The table

The tests are in [`references.rs`](../tests/e2e/tests/memory/references.rs). Each runs in 48 MiB, evicts everything between its steps, and
is compared with the stock build. "As stock" means that they agree.

| Call | The kernel holds | What happens | Test |
|---|---|---|---|
| `send`, `sendmsg`, `sendmmsg` with `MSG_ZEROCOPY` | a counted reference | As stock | `zero_copy_send` |
| `vmsplice` into a pipe | a counted reference | As stock | `vmsplice_into_a_pipe` |
| The same, then `munmap` or `MADV_DONTNEED` (`SPLICE_F_GIFT`) | a counted reference | As stock: the pages are replaced, not zeroed in place | `vmsplice_of_a_gift` |
| `vmsplice` out of a pipe | nothing: it copies | As stock | `vmsplice_out_of_a_pipe` |
| `TCP_ZEROCOPY_RECEIVE` | a mapping of the socket, which is local | As stock | `zero_copy_receive` |
| `O_DIRECT` on ext4, XFS, Btrfs, F2FS, tmpfs, block devices | a pin | As stock (run on ext4) | `direct_io` |
| `O_DIRECT` elsewhere | perhaps only a counted reference, through which it *writes* | As stock, with a message: each page is tested as it leaves. **Not run with NFS:** a pipe holds the reference | `direct_io_elsewhere` |
| The same by a descriptor that comes in any other way, or on which another process sets the flag | | The same, if the kernel has such a file system | `direct_io_by_any_route` |
| Direct I/O that a FUSE server chooses | a pin from Linux 6.9 on, and before that a counted reference | As stock. Before 6.9, pages are tested once FUSE is mounted anywhere | `direct_io_that_a_fuse_server_chooses` |
| Any of those that needs the test, where `mbind` is forbidden | | As stock, by [the other test](bugs/closed-direct-read-goes-unseen.md) | `direct_io_elsewhere_with_only_huge_pages`, `…_with_huge_pages_switched_off` |
| The same on a kernel without transparent huge pages | | `open`, `openat2` and `fcntl` fail with `EINVAL` and a message. If the kernel has such a file system, the job ends with status 78 at its first eviction | `direct_io_elsewhere_without_mbind`, `direct_io_by_any_route` |
| Linux AIO | a pin | As stock | `linux_aio` |
| `io_uring` reads, also by its workers | an address | As stock | `io_uring_reads` |
| Its registered buffers | a lasting pin | As stock, across `fork` too | `io_uring_registered_buffers` |
| Its rings of provided buffers | a lasting pin | As stock | `io_uring_buffer_ring` |
| Its `SEND_ZC` | a counted reference | As stock: `io_uring_setup` stops the recycling | `io_uring_zero_copy_send` |
| Pins, or wires, on all of the budget | | After 10 s the job [exceeds its budget](bugs/pinned-memory-ends-the-job.md), and warns | `budgets.rs` |
| Pins under streams, cursors, gathers, scatters and shared sectors | | As stock: such lines are used in place | `rewritten_loops_see_what_the_kernel_sees` |
| `XDP_UMEM_REG` | a lasting pin, taken without waiting | Fails with an `errno` unless the pages were just written; then they stay | `xdp_memory` |
| RDMA, VFIO, iommufd, vhost | a lasting pin, perhaps only to read | Clean pages then have to prove that they can move, like dirty ones. **Not run with a device** | `device_mappings` |
| `process_vm_readv`, `process_vm_writev` | a pin | As stock | `process_vm_calls` |
| `/proc/self/mem`, `ptrace` | a brief counted reference, taken without waiting | The right bytes, or `EIO`. Each move waits for such copies | `proc_self_mem`, `ptrace_peeks`; `the_wait_outlasts_a_copy` in the cache |
| `FUTEX_WAIT` and `FUTEX_WAKE`, private or shared; `futex_waitv` | an address | As stock | `futex_waits` |
| `FUTEX_WAKE_OP` and the priority-inheritance operations, by `syscall()` | an address that it writes | As stock: wired for the call | `futex_wake_op`, `futex_priority_inheritance` |
| The same by a bare instruction | | The right result, or `EFAULT` | `futex_by_a_bare_instruction` |
| A pthread mutex with priority inheritance | likewise | As stock: wired while held or awaited | `priority_inheritance_mutexes` |
| A robust pthread mutex | an address that it writes as the thread dies | As stock: likewise | `robust_mutexes`, `robust_mutexes_are_let_go`, `orphans` |
| `set_robust_list` with the program's own list | addresses that we never learn | `ENOSYS` and a message | `own_robust_list` |
| `set_tid_address`, `CLONE_CHILD_CLEARTID` | an address that it writes as the thread dies | As stock: wired | `cleared_thread_ids` |
| `rseq` | an address that it writes after a preemption, maybe under one of our locks | As stock: wired | `restartable_sequences` |
| `sigaltstack` | an address | As stock | `far_signal_stack` |
| `pthread_attr_setstack` | | The stack is [made local](bugs/thread-does-not-run-on-its-stack.md) | `far_stacks`, in `torture.rs` |
| `vfork`, `posix_spawn`, `system`, `popen` | the job's own memory | As stock | `every_way_to_fork` |
| `fork`, `_Fork`, `clone`; `fork`, `clone` and `clone3` by `syscall()` | a copy of the mapped pages | [A true snapshot](runtime-fork.md) | `every_way_to_fork`, `snapshot_*`, `late_*`, `orphans` |
| `fork`, `clone` or `clone3` by a bare instruction | | `ENOSYS`, and in the job itself a message | `fork_by_a_bare_instruction`, `clone3_by_a_bare_instruction`, `bare_fork_in_a_child` |
| The same, or a bare `madvise` or other change of a mapping, in a child that shares the job's memory (`vfork`, `CLONE_VM`) | | As for the job's own: the gatekeeper knows such a child by `kcmp`, or else by the job's mark in `/proc`. If it may use neither, a change fails with `EPERM` | `bare_fork_after_a_vfork`, `child_in_the_same_memory_discards_it` |

## Counted references

We looked for a way to ask the kernel whether a page has other references, and found none that is cheap: only migration and
the splitting of a huge page care. So where the kernel only reads, the choice was between never recycling a frame and knowing when not to.

| Three scans of 768 MiB in 256 MiB, untuned; five runs each, alternating, on a busy machine | Processor seconds | Median |
|---|---|---|
| Before this work | 1.41-1.61 | 1.58 |
| Now | 1.48-1.61 | 1.49 |
| Now, after one `vmsplice`: no recycling | 1.90-2.29 | 2.20 |

So a job pays about half as much again for each line, but only if it makes such a call. The switch is for the whole job
and for good. Marking single lines would be cheaper, but what is submitted to an `io_uring` cannot be seen.
Each `vmsplice` and zero-copy send also goes round by the gate: 8 µs at best, and 120 µs in the busiest run.

One difference remains. A program that *changes* a buffer while the kernel still refers to it may have either the old or the new
bytes sent, whereas on local memory it tends to be the new. The manuals promise neither.

## References that write

Never recycling is not enough if the kernel *writes* through its reference: the bytes would land in a page that has already been
written back. At first we refused direct I/O on file systems that we did not know. That failed as a design, because descriptors
arrive by ever more routes, some of which cannot be seen or refused. So we looked again for a test of the reference count.

| Way to ask the kernel | Verdict |
|---|---|
| Split the huge page | It destroys the frame, and says nothing of small pages. |
| `MADV_COLLAPSE` | It tests only small pages, and makes 2 MiB of however few there are. [Used after a split](bugs/closed-direct-read-goes-unseen.md) where `mbind` is forbidden. |
| `MADV_FREE`, then `MADV_PAGEOUT` | It frees each page that nobody refers to, so the bytes must be copied first, and a write may come between. |
| `move_pages` to the page's own node | The kernel does nothing, and so tests nothing. |
| `/proc/kpagecount` | It counts mappings, not references, and needs root. |
| **`mbind` with `MPOL_LOCAL` and `MPOL_MF_MOVE`** | Chosen. That policy names no node, so the kernel migrates every page, even to the node that it is on. It fails with `EIO` if one is referred to. It keeps the bytes and the huge page, and needs no privilege. |

Only the last and `MADV_COLLAPSE` were run; the others were rejected on paper. A test takes 445 µs for a huge page and 356 µs for 16 small ones. Four threads that scan 512 MiB
four times in 48 MiB take 1.37 s with it and 0.93 s without (medians of five). [`direct_io.rs`](../crates/runtime/src/job/direct_io.rs) turns it on whenever the kernel has a file system that is not known to pin.
Watching for the descriptors instead [missed routes](bugs/direct-io-by-unseen-routes.md). A referenced line is then stuck, like a pinned one. The
cache asks *after* each move, so a module that is loaded or a FUSE mount that appears later is never noticed too late.

Two of the three open cases turned out to need no such test.

- **`/proc/PID/mem` and `ptrace`** hold the process's `mmap_lock` for reading for as long as they hold the reference. `brk(0)` takes that lock for
  writing and does nothing else, in 0.3 µs. So every job calls it after each move. The race is real: with four threads writing through
  `/proc/self/mem`, 1 of 8,223 moves was followed by a late write, on a kernel without preemption.
  At 2 GiB with four threads, `join` makes about 300 such calls in 18 ms, `pagerank` 900 in 25 ms and `rollup` 18 in 1 ms, of runs of 3 to 6 s. The scan
  above takes 0.93 s with the wait and 0.91 s without. Its test is weak here: we found no way to make a copy lose its core on demand.
  In alternating runs at that size the jobs took, with the wait and without: `join` 5.0 s and 5.1 s (medians of six), `rollup` 2.8 s and 3.0 s, and `pagerank` 4.5 s and 4.6 s
  (means of two). Single runs differed by up to 70%, so a cost of a few percent would not have shown.
- **FUSE** has pinned its pages since Linux 6.9. The test's server evicts everything while a read waits for it, and the read is right with no
  help from us. `process_vm_readv` and `process_vm_writev` pin too.

## Wires

A mutex could have been wired from `pthread_mutex_init` on. But the reproducer has 64 mutexes in 64 lines, twice its budget. So
the runtime stands in for `pthread_mutex_lock` and its kin, and wires a far mutex of those two kinds only while it is held or awaited.
A default mutex takes 18-19 ns to lock and unlock, as before. A far robust one takes 1.2 µs, where it took 25 ns.

Two other designs lost on paper:

- **Walk the robust list when a thread exits.** A process that is killed runs no code, and the kernel's walk ends at the first far
  mutex. Another process that waits for a shared mutex further down the list would hang.
- **Stop glibc's futex calls at the gate.** A signal makes a stopped call fail with `EINTR`, which glibc does not expect from
  `FUTEX_LOCK_PI`; and every futex call of every descendant would run the filter. That is also why a bare instruction gets `EFAULT`.

## What we got wrong

- We expected every pin to wait for faults, as those of `O_DIRECT` and `io_uring` do. `XDP_UMEM_REG` does not.
- With wires in place the priority-inheritance reproducer was right, but 3 of 9 runs made only 4 steps in 6 s, against about 8,000. A line that
  cannot move is saved by sending a copy, each copy turns away the pages on their way to it, and the program synced in a loop.
  Now a copy waits for the line's faults. Six runs then made 6,200-8,800 steps.
- Reading the code showed two loops that would wait for ever on a line with one lastingly pinned page: a buffer that wants
  the line on the lenders, and `realloc`. The first now uses the line in place. The second fails with `ENOMEM` if it would have to move the block.

## What is left

These are also in [the list of bugs](bugs-before-7f4d0a7.md).

- With neither `mbind` nor a kernel that has transparent huge pages, a direct read goes unseen if its descriptor came by another route than `open`, and is closed or loses its flag while the read is under way.
- The wait for remote copies rests on `mmap_lock`. A kernel that took only the lock of one mapping for them would need another wait.
