# Direct I/O on a network file system could land in an evicted page

**Status:** mended where `mbind` is allowed. Elsewhere, see [the later fix](closed-direct-read-goes-unseen.md).

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** by reading. No file system of the test machine's kernel writes through a counted reference (its FUSE pins), so in the tests
  a pipe holds the reference, and `/proc/filesystems` is made to list NFS.
- **Cause:** pages were tested only after the runtime had seen such a descriptor arrive. It cannot see a library's bare `recvmsg`, nor another
  process that sets `O_DIRECT` on a shared file. The rule: no page leaves while the kernel may still write to it.
- **Fix:** no route matters any more. [Each page is tested](../system-calls-that-keep-references.md#references-that-write) as it leaves whenever the kernel has
  such a file system. Where `mbind` is forbidden, each eviction at first looked at the job's descriptors instead, and one that was open for such I/O ended
  the job with status 78. The stand-ins and the gate's rules for `recvmsg`, `recvmmsg` and `pidfd_getfd` are gone.
- **What is left:** without `mbind`, a read that is under way when its descriptor is closed or loses `O_DIRECT`, if no eviction has seen the flag.
  `MADV_COLLAPSE` was tried in its place. It found the reference 400 times of 400, but took 1 ms for a huge page and 4 ms for a single small one, and fails where huge
  pages are off. Refusing every container on a host with NFS would be worse.
- **Test:** `direct_io_by_any_route` in `tests/e2e/tests/memory/references.rs`; seen to fail without the fix, at its route `library`.
- **Cost:** **every job on a machine with NFS or the like pays.** Three untuned scans of 768 MiB in 96 MiB took 4.9 s and 7.3 s with the test, and 1.8 s and
  5.8 s without, on a busy machine; on a quiet one, other scans took 1.37 s for 0.93 s. 100,000 random writes took 23 s either way. Tuned jobs evict
  far fewer lines, and were not timed. Other machines pay one read of `/proc/filesystems` for each eviction.
- **Attempts to break it:** a second engineer broke the first fix by those two routes, and wrote this one. None yet on this one.
