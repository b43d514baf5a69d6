# Twice, on crowded cores, no repair was seen

**Status:** not reproduced, and no cause is known.

- **Found by:** tests from outside. The checker's `few-partners` once [saw no repair in two minutes](../checker-silent-lenders.md#what-failed), and a thrashing numpy job once logged a lost lender and no repair in its last 110 s.
- **Tried:** that scenario with its seed, 51303008, once on a busy machine, after patches were deleted: it held. And a thrashing numpy job that shared one core with its four lenders, etcd and twelve spinning shells,
  while one lender was paused three times and another killed. The repair of 132 to 140 MiB took 3.3 and 3.8 s at 1a2f8d8f, and 3.7 s now.
- **By reading:** a missing line does not prove a missing repair. If the lender answers again before a slab has been copied, the job says only that.
