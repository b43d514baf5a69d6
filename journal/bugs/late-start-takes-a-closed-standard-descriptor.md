# A late start took a step's closed standard descriptors

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a step ran with its output closed. One thread logged, and ignored `EBADF`, while another passed 8 MiB. The lines went into our sockets, and the step died of `SIGPIPE` in 3 runs of 10. A thread that did `close(0)` and `open` got descriptor 3.
- **Cause:** a start opens its files at the lowest free numbers, and shelters them afterwards. That was safe only before `main`.
- **Fix:** for the time of a start, each closed descriptor of 0 to 2 holds a [plug](../../crates/runtime/src/job/descriptors.rs), opened with `O_PATH`, on which `read` and `write` give `EBADF`. `dup2`, `dup3` and `close_range` wait for a start. A step with several threads starts before it closes a standard descriptor: only to wait there would leave the gap between its `close` and its `open`.
- **Test:** `a_late_start_leaves_the_standard_descriptors_to_the_other_threads` in `tests/e2e/tests/processes/dormant_steps.rs`; seen to fail without the fix.
- **Cost:** a step that closes a standard descriptor while it has several threads is no longer dormant. One with a single thread stays so, which a test checks.
- **What is left:** a thread that opens a file during those milliseconds gets a higher number than it would have. That matters only if it counts on a standard descriptor that was closed earlier, or by `fclose` or `freopen`.
