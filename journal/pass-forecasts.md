# Forecasts: looking past a batch that is passed on in memory

**Problem.** `join` works in batches of 1,024, as most vectorised engines do. One loop probes and notes row numbers in a short
vector; the next reads two columns at those rows. That loop's scout has nothing to look at beyond its batch, so each batch
paid a round trip and up to four sends. Once [the first scout had become cheaper](sections-suspended-scouts.md), there was
too little other work to hide the wait behind: 4.4 s of stalls on the EPYC, summed over four threads.

| Option | |
|---|---|
| Let the first loop's scout own the second loop's gather | The second loop lags by up to a batch, so each new window must carry a tail over; and if the link between the loops was guessed wrongly, every access waits for a round trip. On paper. |
| Learn at run time that one gather's addresses follow from another's bytes | It would work across functions, but not for a row number that is computed. On paper. |
| **The first scout fetches, and the second matches its own wants against that, in order** | One more pass, of six instructions a line. A wrong guess only wastes bytes, and then stops. |

The pass links a store in the first loop to a load in the second if their addresses seem to come from one array. It does not
work out where the column starts, which the first loop may be unable to see: the second scout leaves that in the window.

A forecast's lines belong to the gather that will use them, under its claim. As a section of its own, with its own version, a
line fetched before another thread's write could have been handed to a gather that had claimed the object after it.

**Measured** on the EPYC, the probe with and without: 8.9 against 9.4 s in one series, 9.6 against 10.4 s in another. The
columns' stalls fell from 2.7-3.5 s to under 1 s.

**Limits.** Only `column[rows[i]]`, both loops in one nest, and only if the first has a scout of its own.
