# A step that set its limit on open files to 4,096 could allocate nothing

**Status:** mended in part.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** after `setrlimit(RLIMIT_NOFILE, 4096)`, a step's allocations past 8 MiB were refused in an empty cluster.
- **Cause:** the runtime's descriptors begin at 4,096, and a step opens its sockets only when it wakes. The kernel gives no number at or above the soft limit.
- **Fix:** a child that wakes makes room as it did at its start: it raises the soft limit, and begins its descriptors at half of the hard one if that is low.
- **Test:** `a_step_that_lowers_its_limit…` in `tests/e2e/tests/processes/workers.rs`; seen to fail without the fix.
- **What is left:** the step then sees a higher soft limit than it set. A process that lowers its limit once it is far can still open no further socket.
