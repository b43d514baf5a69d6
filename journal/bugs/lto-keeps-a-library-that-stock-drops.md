# Under LTO, `--as-needed` keeps a library that the stock link drops

**Status:** mended. It came with [a fix](as-needed-libraries-load-in-another-order.md#a-library-that-only-gnu-ld-keeps), and 902e5cdf gets this case right.

- **Found by:** random link lines, against the stock build. Two of 80 had such a library, and one called another function.
- **How it showed:** only dead code calls `liba`, which an earlier library calls and loads too. The stock program does not list `liba`, so a later `libb` wins. Ours lists it, untuned and local.
- **Cause:** the trial links take machine code, in which the dead call still counts. Under LTO that list is then always named, which is right unless a library has referred to the same function before.
- **Wrong guess:** that a weak definition was the cause. Such a case gave the stock answer.
- **Fix:** if a link has both `-flto` and `--as-needed`, a further trial lets GNU ld do the LTO. Its list of libraries then goes at the head of lld's line. The compiler's own `--as-needed -lgcc_s` does not count.
- **Test:** `libraries_load_as_in_the_stock_link_where_lto_decides_which_are_needed` in `linkers.rs`. Its first two lines were seen to give the other answer without the fix.
- **Cost:** such a link does its LTO twice.

| Option | Outcome |
|---|---|
| Name no library that an earlier one loads | Not built: wrong where live code calls it, as the test's third line does |
| Let GNU ld link, and refuse to tune, if its list changes under LTO | Not built: it needs the same trial, and then loses the tuning for nothing |
| Take the list from a trial with LTO | **Chosen.** It asks the stock linker instead of imitating it |
