# A job could crash a supported kernel

**Status:** mended, but for [three narrow cases](../kernels-that-crash-in-a-move.md#what-is-left).

- **Found by:** reading the kernel's fixes. It has never shown here.
- **Cause:** `UFFDIO_MOVE` before Linux 6.17, on a huge page that is being migrated or a page in swap. `farside doctor` only warned.
- **Fix:** jobs on those kernels [make no such move](../kernels-that-crash-in-a-move.md).
- **Tests:** the two whose names end in `kernels_that_can_crash_in_a_move`, and `kernels_that_can_crash_in_a_move_are_known`.
- **Cost:** speed on those kernels; see that page.
