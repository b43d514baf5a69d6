# Core dumps that do not lie

**The problem.** In a job's core, `p table[5]` printed 0 where the value was 22. The kernel writes a missing page as a hole, and a
hole reads as zeros. A live job was already honest: `ptrace` cannot wait for userfaultfd, so gdb gets an error.

The test (`tests/e2e/tests/debugging.rs`) has gdb 13 compare all 24,576 pages of a 96 MiB table, in a budget of 48 MiB, with what the
program last stored. A page may be right or unreadable, never wrong.

| Option | Result |
|---|---|
| `MADV_DONTDUMP` on the far range | Right for `gcore`, which omits the segment. But the kernel writes an empty segment, and gdb reads that as zeros: all 24,576 pages were wrong. |
| Fetch the heap into the core | Not tried: 600 GB do not fit on the node, and the crash may have left the runtime's locks held. |
| Before the dump, unmap the far pages that are not local | No wrong page after `abort` or `SIGSEGV`, with three threads paging; 5,600 to 7,000 pages readable. But after a `SIGFPE` inside a tuned loop, **2,739 of 7,168 readable pages were wrong.** |
| The same, and also unmap objects with buffered stores (chosen) | No wrong page in any of those cases. |

The wrong guess was that buffered stores go only to lines that are not mapped. A scatter logs them for mapped lines too. The log cannot be
drained at a fault, since [an entry may be half written](exits-from-rewritten-code.md#faults). So each object counts the sections that
have claimed it for writing, and a dying job hides those objects if any thread is inside a nest.

Paging must stop before the pages are listed, or one that is evicted afterwards becomes a hole again. Stopping threads by a signal does not work for
ours, which block signals. So every `madvise` and userfaultfd request passes a counter and a flag, and parks its thread once the job is dying.

**What is left.** The kernel sometimes kills without running a handler, as after a stack overflow. `MADV_DONTDUMP` stays as the default for that case, and a
script makes gdb refuse the empty segment. Suppressing such cores would have lost the backtrace, which is what one wants from them. A live job that
is stopped inside a tuned loop has values from before its buffered stores, so the script hides the heap then too; `--without sections` avoids that. Both cases
still show false values in a debugger without the script, as [the guide](../docs/debugging.md#the-gdb-script) says.
