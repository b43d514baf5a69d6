# Where `mbind` is forbidden, a direct read could land in an evicted page

**Status:** mended, unless the job has no transparent huge pages either.

- **Found by:** the author of [an earlier fix](direct-io-by-unseen-routes.md), by reading.
- **How it showed:** in a container, a page left while the kernel referred to it, if the descriptor had been closed by then.
- **Cause:** without `mbind` the job looked at descriptors, not at pages. The rule: no page leaves while the kernel may still write to it.
- **Fix:** [a second test of pages](../../crates/cache/src/lines/references.rs). The kernel neither splits a huge page nor collapses small ones if somebody else refers to them, so
  each frame is split and collapsed again. That needs no privilege. `O_DIRECT` on NFS is therefore no longer refused in a container.
- **Test:** `direct_io_elsewhere_with_only_huge_pages` in `references.rs`; seen to fail without the fix. The tests of the refusal now switch huge pages off too.
- **Cost:** containers on a machine with NFS or the like now pay as other jobs there do. In 96 MiB, three untuned scans of 768 MiB took 1.2 s and 1.6 s, against 0.5 s
  with no test and 1.0 s with `mbind`. 40,000 random writes took 14 s, against 10 s and 11 s (two runs each, on a busy machine).
- **What is left:** a kernel that was built without transparent huge pages, or a job under `PR_SET_THP_DISABLE`, still looks only at descriptors.
  `MADV_FREE` and `MADV_PAGEOUT` need no huge page, and found a reference 200 times of 200. But they destroy the pages that pass, so the bytes must be copied
  first, and a reply that lands between the copy and the test is lost in the same way. Ending every such job would end Redis in a container.
- **Attempts to break it:** its author ran `references.rs` and `torture.rs` with every eviction tested in this way. All held.
  A tester's notes: without `mbind`, referenced pages stayed in whole, sparse, zero and refetched lines, after a fork, beside protected pages and under MADV_NOHUGEPAGE,
  and four threads' random writes, discards and forks read right. Writable and executable memory loses the referenced page, with `mbind` too and also before; and
  switching huge pages off for a while ends the test for good.
