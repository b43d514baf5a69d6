# A write through `/proc/PID/mem` or `ptrace` could land in a page that had left

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** on f562073, with four threads writing through `/proc/self/mem`, 1 of 8,223 moves was followed by a late write.
- **Cause:** such a copy only counts a reference, so its page moves all the same. The rule: no page leaves while the kernel may still write to it.
- **Fix:** after each move the cache takes the lock that those copies hold, by `brk(0)`. Carried over from f562073.
- **Test:** `the_wait_outlasts_a_copy` in `crates/cache/src/sys/memory.rs`. It is weak: it fails without the wait only if a writer loses its core in a copy,
  and it was **not** seen to fail here.
- **Cost:** 0.3 µs a move; scans took 0.93 s for 0.91 s on f562073. A program's seccomp filter must allow `brk`.
- **Attempts to break it:** a second engineer had four threads rewrite 96 MiB through `/proc/self/mem` in a budget of 64 MiB. Some
  calls failed with `EIO`, as documented, and no accepted write was lost. One short run says little of so rare a race.
