# A loop over the last global array made the `sbrk` heap local

**Status:** mended.

- **Found by:** a test from outside, of the [fix for programs that count from `end`](break-is-not-beside-the-data.md), which caused it.
- **How it showed:** a program without PIE cleared its last array, and took 200 MiB by `sbrk`. All of that stayed local, beyond a budget of 64 MiB.
- **Cause:** the code was searched for the address of `end`, and the loop's bound is the same number.
- **Fix:** where the code has that number, [the executable's symbols must have `end` too](../../crates/runtime/src/system_calls/program_break.rs). We tried GNU ld, gold and lld: each defines it only for a program that uses it. Two of them always define `_end`, so that shows nothing.
- **Test:** `a_loop_over_the_last_global_array_leaves_the_break_far`; seen to fail without the fix.
- **Cost:** such a program's symbols are read once. A stripped program that counts from `end`, or one that counts from `_end`, crashes again as it did before the first fix.

| Option | Verdict |
|---|---|
| Search only near the caller of `sbrk`, or leave out a `cmp`'s operand | The test's loop is just before its `sbrk`, and a bound may be loaded into a register. Not built |
| Undo the first fix | Programs that count from `end` would crash again |
| **Ask the symbols** | Built. It errs only towards a far heap |
