# Grown, read-only and executable mappings stayed local, beyond the budget

**Status:** mended, but for the rarer ways below.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 256 MiB in a budget of 64 MiB peaked at 261 MiB, if the mapping had grown by `mremap`, had been made with `PROT_READ`, or was writable and executable.
- **Cause:** whether a mapping is far was decided once, at `mmap`, and for two protections only; and the cache could not move pages that are writable
  and executable. The rule: large private anonymous memory is far, however it came to be.
- **Fix:** `mmap` takes any protection. `mremap` moves a plain local mapping to far memory when it reaches 256 KiB (`mappings/growth.rs`). Writable code
  is evicted like other memory: the kernel moves pages between equal protections, so the frame is made executable for the moment.
  The gate brings large `mmap`s and `mremap`s by a bare instruction to the same code. A read-only mapping of over 1 GiB that the lenders cannot hold stays
  local, without a message, and little of it can be made writable (`mappings/reservations.rs`).
- **Still local:** a mapping at a dictated address, or grown in place; ZGC's heap, which is also shared; a second C library's heap; a raw `brk`; [some bare instructions](static-child-hangs-at-exit.md); mappings of under 256 KiB; and unwritten lines under a
  protection key or next to a file's. Far memory is one range of addresses, on which tuned code relies, and refusing these would stop programs that run today.
- **Test:** `large_writable_code`, `opened_later`, `grown_from_a_small_mapping`, `vast_reservations_are_granted_without_a_word` and
  `little_of_a_vast_local_reservation_can_be_made_writable` in `tests/e2e/tests/memory/mappings.rs`; seen to fail without the fix.
- **Cost:** not measured. A read-only mapping now takes lenders' memory. Writable code comes back by a copy. Growing a large local mapping reads `/proc/self/maps`.
  A large `mmap` by a bare instruction waits for the gatekeeper, in a job's children too, and so [can be interrupted](gated-calls-fail-with-eintr.md).
- **Attempts to break it:** a second engineer grew writable code from one page to over 160 MiB, rewrote and ran 128 MiB of code (in
  a forked child too), opened a read-only mapping and made half of it execute-only, and grew an inaccessible mapping and one in a
  child. The results were right in 64 MiB and in 4 GiB. The peak size was not measured.
  A tester's notes: 12 seeds of a random model of bare `mmap`, `mremap`, `munmap`, `mprotect` and `madvise` in the job held. Two costs, both right at 42b093a: about 1% of
  a static child's large `mmap`s fail with EINTR under a 1 ms timer; and a forked child's bare `mremap` of memory from a bare `mmap` now fails with ENOMEM.
