# With many fork handlers, a forked child read zeros

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a program with 50 `pthread_atfork` handlers forked while its threads paged. About half of the children ran no handler, and read 0 where the heap held 7.
- **Cause:** a child was served from Farside's own fork handler. Beyond 48 entries glibc keeps its list of handlers in `malloc`'s memory. If that was not mapped at the fork, the child
  read zeros there, and so never called the handler. Streams and keys had shown the same mistake before, and each had been kept mapped by itself.
- **Fix:** glibc's `_Fork`, in which `fork` makes its system call, is [diverted](../../crates/runtime/src/c_library/diversion.rs), and the child is served before that returns. So no code of the library's
  or the program's runs unserved, whatever it reads. A fork that passes by that function, as from a second C library, gets no far range, and faults.
- **What was weighed:** `UFFD_FEATURE_EVENT_FORK` would make any unserved child wait, but needs `CAP_SYS_PTRACE`. Wiring the list needs its address, which glibc hides.
- **Test:** `a_child_is_served_although_the_list_of_fork_handlers_is_far` in `tests/e2e/tests/processes/workers.rs`, with jemalloc in the executable too; seen to fail without the fix.
- **Cost:** two more private pages of code in each process.

## Two more cases, found by reading

- **Where `_Fork` cannot be diverted,** before glibc 2.34 or where code may not be changed, the handlers still serve the child. An executable's own `malloc` put their list in far memory.
  The library's calls of that allocator are now [watched](../../crates/runtime/src/fork/handlers.rs) in this case, and the list stays mapped during a fork. A list of our own was rejected, as it would have to follow `dlclose`.
- **A second C library's fork** got the far range if it fell within another thread's fork, and else crashed at its first use of the heap. Its `_Fork` now jumps to the first library's, so that child is served too.
- **Tests:** `a_child_finds_its_handlers_where_no_code_can_be_changed` and `the_child_of_a_second_c_library_is_served` in `tests/e2e/tests/processes/forks.rs`; both seen to fail without their fixes. The first was tried with `PR_SET_MDWE`, under which no job starts at all.

## Both at once

- **Fix:** where no code can be changed, a table of symbols still can. As the second library is mapped, its `__libc_early_init` is [made to name ours](../../crates/runtime/src/fork/copies.rs), which registers our handlers with that library. Its `_Fork` names ours too.
- **Not chosen:** standing in for its whole `fork`. The heap would be frozen while that library's other handlers ran.
- **Test:** `the_child_of_a_second_c_library_is_served_where_no_code_can_be_changed` in `forks.rs`; its program failed before.

## A copy that cannot be served is refused

- **How it showed:** reading had named two cases: glibc before 2.32, which has no `__libc_early_init`, and an auditing library's copy, which is loaded before the runtime starts, where no code can be changed.
  Writing the fix found two likelier ones. With the program of the tests, 96 of 100 children went wrong if it set `PR_SET_MDWE` before its `dlmopen`, and 94 if a small forked child made that call.
- **Cause:** a diversion that failed was ignored. And a small child's calls are not the job's, so nobody saw it map the copy.
- **Fix:** one [check](../../crates/runtime/src/fork/copies.rs) follows every way of loading. A copy is known by the first bytes of its `fork`. If neither its code nor its symbols were changed, the `mmap` of its code fails, so `dlmopen` does, with a message.
  One that was there at the start ends the job with 78. A small child's `mmap` of a copy is [handed back](small-childs-bare-calls-go-unseen.md#handing-back-by-ptrace), and so diverted as any other.
- **Not chosen:** changing the symbols whenever the code cannot be. A child must then know which library has forked it, to judge what it may have touched unserved.
- **A wrong guess:** that a seccomp filter, set by the program just before, would stop the diversion. A filter belongs to its thread, and the gate's threads make that call.
- **Tests:** three in `workers.rs`, with `c_library` in their names. Each one's program was seen to go wrong, or not to be refused, before. No glibc before 2.32 was at hand.
- **Cost:** a program is refused that loads such a copy and never forks through it. The gatekeeper reads one file of `/proc` at the start of each program.
- **What was left:** a small child that cannot be traced loaded a copy unseen. That copy's child crashed at its first use of the heap, or read zeros if another thread was forking just then.

## Attempts to break it

- **That did show.** With `PTRACE_TRACEME` in the child of `second_library.c`, 87 to 96 children went wrong, and 79 to 99 if it had inherited the table. Each of its two threads forks 100. The stock program had none.
- **Fix:** a process never has both such a copy and far memory. If the child is served, the gatekeeper refuses that `mmap`, with a message, and `dlmopen` fails. Any other child may load the copy, and then never becomes a worker; it says so.
- **Not chosen:** refusing every traced child, which would break programs that need no far memory under `strace -f`. Nor taking any stopped `mmap` of code for the library's, as a first draft did:
  code at an ordinary program's addresses is stopped too, so that draft had to let a copy through there. The gatekeeper now asks for the length and the offset, as the filter does.
- **Test:** `no_child_of_a_traced_childs_second_c_library_goes_unserved` in `workers.rs`. Both of its runs printed wrong children before.
- **Cost:** each worker reads `/proc/self/maps` once more as it starts.
