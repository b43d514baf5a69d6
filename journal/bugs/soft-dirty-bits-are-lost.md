# Eviction hid writes from a collector that uses soft-dirty bits

**Status:** mended for the job's own collector. If the bits are cleared from outside, the job still ends with status 78.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** by reading. Boehm's collector uses those bits in its incremental mode. The test machine's kernel has none.
- **Cause:** the bit is in the page's table entry, which eviction takes away, and no call sets it again. The rule: eviction changes nothing that a program can rely on.
- **Fix:** each eviction [looks](../../crates/runtime/src/c_library/soft_dirty.rs) whether the process's bits have been cleared, which is how tracking begins. If so it ends the job, with advice.
- **A second fix:** a tuned loop's stores reach the lenders with no eviction, so the job ran on and its collector missed them. The runtime now also looks before each write
  to the lenders, and before a line is put in the shared cache.
- **A third fix:** stores to lines that were in the shared cache before the bits were cleared stayed unseen until a write-back, and an exit writes nothing back. While the shared cache
  holds lines, the runtime now also looks every 25 ms, and before an exit or an `exec`. Tracking cannot be undone, and a store is either mapped, sent or in a sector.
  So a job that has hidden a store cannot end with status 0. `crates/cache/tests/unsent_stores.rs` tests the hook; **this fix was not run on a kernel with those bits.**
- **A fourth fix:** the program's own write to `clear_refs` succeeds and clears nothing, with a message. Every page then stays dirty, and none can be missed. Failing the write would abort Boehm's collector.
  A worker may have cleared them while it was small, so `pagemap` also shows all far pages that hold bytes as dirty. `since_it_cannot_clear_them` checks on any kernel that the write is caught;
  **the rest was not run on a kernel with those bits.** What follows describes the first three fixes, which remain for other ways to clear them.
- **Test:** `a_job_that_tracks_its_writes_by_soft_dirty_bits…` in `references.rs`, which skips on a kernel without those bits. Its program was run by hand on
  Debian's 6.12.107 under qemu's emulation. Without the second fix the tuned build missed 1,000 written pages of 1,000 with status 0, in 3 runs of 3. With it, all 3 ended with status 78.
  `crates/cache/tests/before_write.rs` checks on any kernel that a drain is announced.
- **Cost:** one read of `/proc/self/pagemap`, 0.7 µs, for each of those events, on kernels with those bits. With the reads forced on, on a kernel without them, 20 million tuned scattered stores took
  0.156 s against 0.159 s, and 32,000 untuned ones 0.772 s against 0.780 s (medians of five alternating runs on a busy machine; the worst were 0.174 against 0.184, and 1.06 against 0.83).
- **The window of 25 ms.** A job whose bits were cleared unseen could run on for that long before it ended, and what it printed meanwhile might be wrong. A shorter wait cannot close that: no code of the job's runs
  when an outsider clears the bits, and a look at every store would cost more than the store. But a wrong answer needs a *read* of the bits. Since the fourth fix, every read that the runtime serves calls all far pages with bytes dirty.
  So only its unseen reads were misled, and [those now fail](pagemap-calls-evicted-pages-untouched.md).
  That was run on Debian's 6.12.107 under qemu's emulation, with the bits cleared by `syscall` after the last eviction. At 902e5cdf `pread` called no far page clean, but a bare `read` did, with status 0. Now that `read` fails with `EBADF`.
- **What is left:** a tracker outside the job, such as a checkpointing tool, reads the kernel's own bits. It can be misled until the job ends, at its next eviction or write to a lender, or within 25 ms if it has stores in the shared cache.
  To that reader [evicted pages look untouched](pagemap-calls-evicted-pages-untouched.md) anyway.
- **Attempts to break it:** a tester's notes: only read, as the kernel at hand has no such bits. A tool that clears them from outside, as for a checkpoint, would end the
  job too.
  A second reader, also by reading, found the window that the third fix closes, and no other.
