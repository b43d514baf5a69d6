# Core dumps that do not lie

**The problem.** In a job's core, `p table[5]` printed 0 where the value was 22. The kernel writes a missing page as a hole, and a
hole reads as zeros. A live job was already honest: `ptrace` cannot wait for userfaultfd, so gdb gets an error.

The test (`tests/e2e/tests/memory/debugging.rs`) has gdb 13 compare all 24,576 pages of a 96 MiB table, in a budget of 48 MiB, with what the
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

## Cores that no handler prepares

The kernel sometimes kills without running a handler, as after a stack overflow. Far memory is `MADV_DONTDUMP` until a handler has prepared it, so such a core
has one empty segment for all of it, and gdb without our script read all 24,576 pages as zeros. No flag makes the kernel omit a mapping's header.

| Option | Result |
|---|---|
| Allow a core only once a handler has prepared it | Not built: it loses the backtrace, which is what one wants from these cores. |
| Give every thread an alternate signal stack | Not built. It covers only overflows, and moves the program's own `SA_ONSTACK` handlers to a stack that it did not choose. |
| A gdb script that hides the segment | No wrong page, but only in gdb, and only if the script is loaded. It stays, for cores that are piped to a program. |
| The job's agent changes the empty segment's type to `PT_NULL` after the job has died (chosen) | No wrong page without any script, after an overflow and after a fault with its signal blocked. It writes four bytes. |

The agent does not work out the core's exact name. It looks at the user's recent files whose names fit `core_pattern`, and edits only an ELF core with an
empty segment in the far range. That is right for the core of any job, so it does no harm to find another's.

## A live job inside a tuned loop

A job that is stopped inside a tuned loop has values from before its buffered stores, so the script hides the heap then. Nothing in the job can help: `ptrace` stops it
between any two instructions without running its code, and reads through page protections. The only cure inside the job would be never to buffer a store to a mapped line,
which would slow every job for the sake of the few that are debugged. Optimised code that keeps a variable in a register misleads gdb in the same way.

A job that *starts* under gdb or lldb does just that: it buffers no stores.

The script used to be a separate file that only the Debian package installed, so everyone else saw false values with no sign of trouble. It is now in the
runtime's `.debug_gdb_scripts` section. gdb runs it if the library is on its safe path, which the package and root's `make install` arrange, and otherwise warns and says what to add.

**What is left.** A user who ignores that warning, or uses another debugger, can see old values in a tuned loop and zeros in a piped core. gdb runs no untrusted
script by design, and neither pip nor an ordinary user's `make install` should edit a user's security settings. [The guide](../docs/jobs/debugging.md#the-gdb-script) says so.
