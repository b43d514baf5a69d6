# A large, fragmented lender could use up its process's mappings

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** it was suspected. We measured one mapping for each scattered run of 2 MiB units, and one for each such slab: up to 768
  for a GiB, against a default limit of 65,530. We did not build a lender large enough to reach the limit.
- **Cause:** nothing counted the mappings, and at the limit any allocation or `munmap` in the lender can fail and abort it. The first fix refused such slabs, and so memory that
  the lender had. The rule: a lender grants what is free, and keeps what it needs to live.
- **Fix:** moved units may take half of `vm.max_map_count`. Beyond that a scattered slab's units go back to the machine, one by one, and as many are committed in an *annex*,
  whose mappings are never split.
- **Test:** `scattered_regions_are_granted_without_further_mappings…` in `crates/lender/src/storage/memory.rs`, with a small allowance; seen to
  fail without the annex. It replaces the test of the refusal.
- **Cost:** such a grant waits for the kernel to find and zero its pages, and is refused if the machine has none. Not measured.
- **Attempts to break it:** A second engineer only read the first fix, and found nothing. The annex has been tried only by its author.
  A tester's notes: lenders that read a limit of 4 mappings, through five rounds of fragmenting, refilling, resizing and restarts. Data was right, resident size stayed
  within 25 MiB of the capacity, and mappings stayed under 63.
