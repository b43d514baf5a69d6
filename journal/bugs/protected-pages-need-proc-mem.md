# Evicting an inaccessible page ended the job under `proc_mem.force_override=never`

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** by reading. With `/dev/null` mounted over `/proc/self/mem`, which then gives no page either, the job ended with status 71.
- **Cause:** such pages were read only through that file, which such a kernel refuses. The rule: a line that will not move is evicted by copying.
- **Fix:** if the read fails, `mremap` takes each page to an address that only we know, where it is made readable. A sync's spare copy of a line that stays
  local and dirty has zeros for such pages, as that of a ceded line had already.
- **Test:** `protected_pages_are_evicted_without_the_help_of_proc` in `tests/e2e/tests/memory/mappings.rs`; seen to fail without the fix. Not run on such a kernel.
- **Cost:** three system calls for each such page, on those kernels only; not measured.
- **Attempts to break it:** a tester's notes: 33,000 random writes, protections, discards and forks on four threads, with `/dev/null` over `/proc/self/mem`; held.
