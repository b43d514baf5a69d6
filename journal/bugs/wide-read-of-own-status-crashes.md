# A wide read of a job's own `status` crashed it

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `farside run -- rev /proc/self/status` ended with `SIGSEGV`. So did `freopen` of such a stream.
- **Cause:** to [hide our threads](rust-program-loses-its-time-zone.md), `fopen` gave a `fopencookie` stream for `stat`, `status` and `sched`. That has no wide data, which glibc's wide functions and `freopen` use unchecked.
- **Fix:** the program gets glibc's own stream. `_IO_file_read`, which fills every stream on a file, is diverted, and serves those files. That also corrects the count after `freopen`, and in a stream that a step opened while it was small. To leave streams uncorrected was rejected, as Python counts its threads by one.
- **Test:** `a_process_that_counts_its_threads_finds_only_its_own` in `tests/e2e/tests/processes/steps.rs` now also reads in those two ways; seen to fail without the fix.
- **Cost:** each filling of a stream's buffer tests one bit. Each program's start makes two more calls of `mprotect`, and copies a page.
- **What is left:** streams on `mem`, `pagemap` and `clear_refs` are still of that kind, as they have long been.
