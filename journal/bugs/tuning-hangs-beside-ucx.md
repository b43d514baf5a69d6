# `farside tune` hung on a program whose library hooks glibc's own `mmap`

**Status:** mended.

- **Found by:** a test from outside, on an MPI program with Open MPI 5.0.11 and UCX 1.22.
- **How it showed:** the profiling run slept for good, soon after `MPI_Init`.
- **Cause:** UCX writes a jump over glibc's `mmap`, and makes the call by `syscall`. So what glibc's `malloc` mapped, under its heap's lock, passed for the program's own mapping.
  The profiler noted it, and allocated from glibc to do so. Such a block also counted twice. A hook that is itself being tuned reaches the profiler in the same state, from `brk` and `munmap` too.
- **Fix:** while profiling, a thread notes that it is in glibc's allocator. Its mappings are then not noted. If the profiler has to allocate there all the same, it starts a job's local heap, and uses that from then on.
- **Test:** `a_program_that_hooks_the_mappings_of_glibcs_heap_can_be_tuned`. Both of its cases hung without the fix. UCX itself was not run again.
- **Cost:** two stores around each call of glibc's allocator in a profiling run or a small step, and a load for each of the runtime's own blocks. Not timed.

| Not chosen | Why |
|---|---|
| Only leave those mappings out | It serves UCX as it is installed, but not a hook that was built with Farside's compilers |
| Start the local heap for every profile | It is simpler. But its addresses would count against a limit that a plain program sets for itself |

**What is left:** a test from outside found that a tuned hook still hangs the tuning when a thread starts under a soft `ulimit -v`, however high. Without a limit it passed nine times of nine. That is `tests/bugs/tuning-hangs-when-a-new-thread-meets-a-hook`. The profiler's own first block in that thread makes glibc map an arena, and the hook enters the profiler again while it holds its list of idle threads.
To drop that lock first would mend only one of three such places, as records and contexts are also allocated under locks. The whole cure is a heap of the profiler's own that also works under such a limit. That was not built.

And by reading: glibc frees a thread's cached blocks at its end without passing the runtime. A tuned hook that first needs memory just then, or while another thread of the profiler waits for the same heap, could still hang.
