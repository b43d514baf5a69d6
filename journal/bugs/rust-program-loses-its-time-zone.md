# A program that counted its threads found the runtime's

**Status:** mended for calls through the C library.

- **Found by:** a test from outside.
- **How it showed:** the crate `time` 0.3.36 asks for the zone only if `/proc/self/stat` shows one thread. As a job, a program printed 2025-12-31 for 2026-01-01, with status 0. Python 3.12 warns at `os.fork()` for the same reason.
- **Cause:** the kernel counts the runtime's threads with the program's.
- **Fix:** they are [left out](../../crates/runtime/src/mappings/proc_files/thread_counts.rs) of the process's own `stat`, `status` and `sched`, and of the list and the link count of `task`.
  - An `open` of a file with such a name marks the descriptor. A read of a marked one is served from the corrected text, which is made anew at each read from the start.
  - glibc's `getdents64` is diverted, so `readdir`, `scandir`, `glob` and `nftw` all pass through it.
  - `stat` and its kin have stand-ins, which look further only at a folder in `/proc`.
- **Rejected:** a corrected copy in place of the file. A monitor that keeps `status` open would see the same size for ever. Padding the number to its old length, which breaks a comparison of strings.
  Making our threads processes of their own that share the memory: glibc cannot start those, and a debugger or a signal would miss them.
- **Test:** `a_process_that_counts_its_threads_finds_only_its_own` in `tests/e2e/tests/processes/steps.rs` asks in over twenty ways; seen to fail without the fix.
- **Cost:** a `read` tests one more bit, a `stat` three fields, and an `open` compares the file's name. None makes another system call, except for the first read of a file that has one of those names, and two for a batch of entries that has a folder with a number for its name.
- **What is left:** the threads show to other processes, to a bare instruction, and through a copy of the descriptor.
