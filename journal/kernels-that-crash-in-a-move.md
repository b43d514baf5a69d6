# Kernels that can crash in a move

## The problem

Pages enter and leave a line by `UFFDIO_MOVE`. Linux 6.8 to 6.16, but for 6.12.43 and later in that series, can crash in that call. We supported those kernels, and only warned. They are the ones that most users have.

| Crash | Takes |
|---|---|
| CVE-2025-38686 | A huge page that is being migrated, **and that the move would split**: only a part of it moves, or its destination has a page table. We read that in the kernel's fix. A whole huge page that moves to a bare slot waits for its migration |
| CVE-2025-38242 | A page that is in swap |

We never ask the kernel to split a page that leaves. But a huge frame that *enters* a line is split whenever that line has a page table, which we cannot see.

A move is also our test for pins: a page that a device holds will not move. So whatever replaces it needs another test.

## Options

| Option | Outcome |
|---|---|
| Refuse such kernels | No: most users would have nothing |
| Always copy there | Not chosen: the test for pins is `mbind`, which copies the pages once more, and which containers often forbid. A machine without swap does not need it |
| `mremap` with `MREMAP_DONTUNMAP` as the move | Not built: it tests for no pins either, splits mappings, and drops the userfaultfd's registration of what it moves |
| Lock far memory against swap | Not built: the limit on locked memory counts the whole range |
| Touch each page just before it moves | It only narrows the race, and a machine that swaps is one whose threads wait. Kept for where `mbind` is forbidden |
| No huge pages; and copies only if the machine has swap | **Chosen** |

The first half existed: a job that hands out lasting references [gives up huge pages](bugs/moving-part-of-a-huge-page-hangs.md), and its frames enter by a copy.
The second is [new](../crates/cache/src/lines/copying.rs): write-protect the pages, test them for references, copy them, drop them.

`farside run` decides at the job's start, by the kernel's release and its swap. `--without huge-pages` and `--without moves` choose each way on any kernel, and `--mended-kernel` neither.

## Tests

Two tests run the heap's fuzzer, direct I/O, registered buffers and robust mutexes in both ways. In the second a seccomp filter kills the job at its first move; without the option it does.
35 more of the torture cases ran once in that way, and gave the stock build's results. **No affected kernel was run,** and we did not try to crash one.

**Wrong guess:** that every reference is worth keeping a line for. A test from outside put 64 pages in a pipe by `vmsplice`. The test for pins saw those too, so 64 lines stayed, and a job of 4 s was not done in 100.
Only a move tells the two apart. So in a job that has spliced, pages that the kernel refers to are moved after all: `pages_in_a_pipe_keep_no_line_local_in_a_job_without_moves`.

## Cost

On a mended kernel, one branch for each eviction.

Far seconds at 1,500 MiB, 8% local, 4 threads, 4 lenders and TLS, in three alternating runs. The cores were crowded, and the range hides any difference:

| | `join` | `rollup` | `pagerank` |
|---|---|---|---|
| As usual | 14.6, 23.4, 29.8 | 7.7, 10.6, 7.7 | 15.5, 16.0, 13.2 |
| Without huge pages | 16.1, 23.4, 19.2 | 8.0, 9.2, 9.2 | 14.9, 15.4, 14.7 |
| Without moves | 25.1, 25.1, 16.5 | 10.1, 7.9, 7.1 | 16.0, 20.2, 12.8 |

## What is left

- With swap, pages still move if `mbind` is forbidden, and beside those that a job has handed to a pipe or to a zero-copy send.
- Swap that is switched on during a job goes unnoticed.
- Without swap, a line whose pages we cannot account for is still collapsed, and moved whole. That splits only if a stray read gives the slot a page table, and the page migrates at that instant.
