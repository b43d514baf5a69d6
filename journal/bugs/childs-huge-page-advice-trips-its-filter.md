# `MADV_HUGEPAGE` trips a forked child's filter

**Status:** mended.

- **Found by:** a test from outside of the fix that caused it.
- **How it showed:** a child that had forbidden itself `msync` died of `SIGSYS` at that advice.
- **Cause:** the runtime made an `msync` in its place, to check the range.
- **Fix:** it gives the opposite advice instead.
- **Test:** `a_childs_advice_on_huge_pages_makes_no_other_call` in `pools.rs`, which fails without the fix.
- **Cost:** none.
