# Two loops that take turns free each other's buffers at every turn

**Found by:** timing `trade-marks` alternately with 902e5cdf. At 1 GiB and 8% local its `join` took 6.0 s for 1.4.

**How it showed.** Its four streams fetched 2.3 GB in 58,000 rounds, for 0.85 GB of data, and counted no miss.

**Cause.** For each of 8,000 symbols a nest with four streams runs, and then a short one with a fifth. A thread whose buffers pass a quarter of its share of the budget rests all its other frames, and a stream may take a sixteenth.
So each of the two rested the other at every turn. Any loop with four streams that alternates with another did that, unless the budget was so large that rings had their full size.
[An earlier page](../buffers-of-an-ended-loop.md#trade-marks-has-another-cause) blamed the narrower tile, which is a much smaller part.

**Fix.** At that limit a thread spares the frames that it has left for under 4 ms at a time. At the next limit, nine twentieths of its share, or if the budget has no room, it still rests them all.

**Test.** `loops_that_take_quick_turns_keep_their_buffers`: 8,000 turns took 39,680 rounds without the fix.

**Cost.** Loops that take quick turns may hold nine twentieths of a thread's share together, as one loop always could. `trade-marks`' `join` takes 1.8 s.
