# Under `--as-needed`, libraries load in another order

**Status:** mended.

- **Found by:** a test from outside of [an earlier fix](as-needed-keeps-a-library-that-stock-drops.md).
- **How it showed:** `-Wl,--as-needed -la main.c -lb -la` called `liba`'s definition of a function, and the stock build `libb`'s.
- **Cause:** lld lists a library where it is first named, and GNU ld where it is first wanted. The two trial links were compared without their order.
- **Fix:** the early mention is dropped. If the order still differs, GNU ld links.
- **Test:** `a_library_that_is_named_twice_loads_where_it_is_first_wanted` in `linkers.rs`. Its link line was seen to give the other answer without the fix.
- **Cost:** one more trial link for such a line. A program whose order still differs cannot be tuned.

## A library that only GNU ld keeps

That fix compared the orders before it added the libraries that only dead code or another library wants. lld then listed such a library at its first mention, or last.
With `--gc-sections --as-needed -la main.c -lb -la`, the stock program called `libb` and ours `liba`, untuned and local.

| Option | Outcome |
|---|---|
| Compare the final lists, and let GNU ld link if they differ | Right, but a program would lose its tuning for a library that only dead code wants. It stays as the last resort |
| Sort the `DT_NEEDED` entries of the linked file | Not tried: lld has by then taken each symbol's version from the wrong library |
| GNU ld's list at the head of lld's line | Not tried: the C library would then answer for a function that an archive defines, and the member would be left out |
| GNU ld's objects, then its list, then the rest | **Chosen.** The code that spells out the objects was there. It replaces the dropping of early mentions |

A line whose lists differ takes two more trial links. Any other takes none.

**A relative, found by trying the same lines with `-flto`:** the trials link machine code, so they agreed. The real link then dropped a library whose only caller LTO had removed,
which GNU ld keeps: 8 of 12 lines had another list, and 4 called another function. Under LTO the list is now always named.

The test is `a_library_that_only_gnu_ld_keeps_loads_in_its_stock_place` in `linkers.rs`; seen to fail without the fix.

## Attempts to break it

80 random lines had five libraries and archives, with rival definitions, repeated names, groups, dead code and both kinds of LTO. Of those that the stock tools link, all but two had the stock list and output.
Those two have since been [mended](lto-keeps-a-library-that-stock-drops.md). Nine were not tuned, with an error: for a lost export, or for a library without a soname that is named twice. 902e5cdf refused the six of them that were tried.
