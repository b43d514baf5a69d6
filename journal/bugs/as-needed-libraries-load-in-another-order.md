# Under `--as-needed`, libraries load in another order

**Status:** mended.

- **Found by:** a test from outside of [an earlier fix](as-needed-keeps-a-library-that-stock-drops.md).
- **How it showed:** `-Wl,--as-needed -la main.c -lb -la` called `liba`'s definition of a function, and the stock build `libb`'s.
- **Cause:** lld lists a library where it is first named, and GNU ld where it is first wanted. The two trial links were compared without their order.
- **Fix:** the early mention is dropped. If the order still differs, GNU ld links.
- **Test:** `a_library_that_is_named_twice_loads_where_it_is_first_wanted` in `linkers.rs`. Its link line was seen to give the other answer without the fix.
- **Cost:** one more trial link for such a line. A program whose order still differs cannot be tuned.
- **What is left:** by reading, a library that only GNU ld keeps is added last, whatever its place there.
