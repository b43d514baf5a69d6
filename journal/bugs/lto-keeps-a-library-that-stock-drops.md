# Under LTO, `--as-needed` keeps a library that the stock link drops

**Status:** open: `tests/bugs/lto-keeps-a-library-that-stock-drops`. It came with [a fix](as-needed-libraries-load-in-another-order.md#a-library-that-only-gnu-ld-keeps), and 902e5cdf gets this case right.

- **Found by:** random link lines, against the stock build. Two of 80 had such a library, and one called another function.
- **How it shows:** only dead code calls `liba`, which an earlier library calls and loads too. The stock program does not list `liba`, so a later `libb` wins. Ours lists it, untuned and local.
- **Cause:** the trial links take machine code, in which the dead call still counts. Under LTO that list is then always named, which is right unless a library has referred to the same function before.
- **Wrong guess:** that a weak definition was the cause. Such a case gave the stock answer.
- **Options, none built:** let GNU ld's trial do the LTO, which is exact and doubles it; or name no library that an earlier one loads, which would be wrong where only the dead code calls that function.
