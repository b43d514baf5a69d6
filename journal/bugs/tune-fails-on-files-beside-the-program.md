# A program that reads files beside itself could not be tuned

**Status:** mended, where its folder can be written.

- **Found by:** a tester of users' programs.
- **How it showed:** the profiled run failed, and the message blamed the arguments.
- **Cause:** it ran from a temporary folder.
- **Fix:** it runs from a hidden file in the program's own folder.
- **Test:** `a_program_with_matrices_that_reads_a_file_beside_itself` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** a tuning that gets `SIGKILL` leaves that file. `a_tuning_that_is_terminated_leaves_nothing_beside_the_program` shows that `SIGTERM` does not.
- **Attempts to break it:** a tester tuned programs in CMake's and Meson's build folders, and found that `SIGTERM` left the file.
  A tester's notes: `SIGTERM` and `SIGHUP` ended a tuning at once and left no file behind, also when the program handles them.
