# A repair goes on after its lender has returned

**Status:** mended.

- **Found by:** a test from outside.
- **Cause:** a needless repair was called off only if writes were waiting for it. Otherwise its pulls filled their links to the end, which on a slow one takes minutes.
- **Fix:** it is called off once in any case, and once more for waiting writes. After that it goes on, or a slab would never leave a lender that comes and goes.
- **Test:** `a_repair_that_no_write_waits_for_is_called_off_once_too`.
- **Cost:** none without a fault.
