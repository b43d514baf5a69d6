# A comparator could tell a tuned program's `qsort` from glibc's

**Status:** mended for arrays that fit locally.

- **Found by:** a tester, by comparing with the stock build. No release has the bug.
- **How it showed:** in a tuned job that was short of memory, sorts of 20 elements gave other results. One comparator called `rand`, to shuffle; one numbered its keys as it met them;
  and one followed a pointer from a record of 48 bytes into that record. C leaves all three undefined, but glibc's results are always the same.
- **Cause:** [the program's own copy](../keys-behind-pointers.md) compares level by level, where glibc goes depth first. And it moves elements of over 32 bytes between comparisons, where glibc sorts pointers to them.
- **Fix:** a call gets a copy only if its comparator stores to nothing but its own variables. The copy takes wide elements only if their array is over a third of the budget, which glibc would not get anyway.
- **Test:** `comparators_that_watch_the_sort…` in `c_library`. Without the fix all three of its sorts differ.
- **Cost:** those sorts take a page fault for each far key, as they did before there was a copy. Sorting pointers as glibc does was not tried: it would turn the sweeps of wide elements into random reads.
- **What is left:** by reading, the runtime's `qsort` of an array that does not fit has both differences. And a comparator that leaves a short sort by `longjmp` or an exception leaks the copy's buffer,
  where glibc has one of under 1 KiB on the stack.
