# Each 256 KiB page of Node's heap took 2 MiB

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** a script with a stock peak of 350 MiB took 2,184 MiB of far memory, and was refused in a cluster of twice the size that the rule asks for.
- **Cause:** every reservation was an object of whole lines.
- **Fix:** one of under 2 MiB is a run of an arena, like any other small mapping.
- **Test:** `small_reservations_take_no_more_than_their_size` in `tests/e2e/tests/memory/advice.rs`; seen to fail without the fix.
- **Cost:** such a reservation takes its size on the lenders before it is opened.
- **Attempts to break it:** a test from outside showed that cost: reservations of 1 MiB failed after 750, unopened, in a small cluster.
- **A second fix:** they now lie in [a yard](unmapped-far-pages-keep-their-bytes.md), whose lines are committed as they are opened. Its test is `small_reservations` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix.
