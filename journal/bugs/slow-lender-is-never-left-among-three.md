# Among three lenders, a slow one is never named or left

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** one lender has a fortieth of the others' bandwidth. With four lenders the job names it, and recovers. With three it said nothing, and stayed seven or more times as slow.
- **Cause:** `pace.rs` compared no fewer than four lenders. And with three, the slow one shares a relay with each of the others. In a trace the job waited 6.3, 5.3 and 4.3 s a period for them, summed over its channels, and got no bytes from any. So there was no usual lender to compare with.
- **Fix:** what does tell them apart is their peak load. The two quick ones moved 20 MB/s whenever the job came to a slab that they share, and the slow one never over 2.2. So the lender that is awaited longest gets its writes directly, if both others have lately moved three times as much.
  That names nobody. Its direct writes are then judged by the old rule, against the median of three.
- **Tests:** three in `pace.rs`, and `tests/bugs/slow-lender-is-never-left-among-three`.
- **Cost:** a plain job pays a comparison each second. A lender that is wrongly doubted loses its relays until it is no longer outrun.

## Measured

One run each, with TLS. The last five shared four cores.

| Three lenders | Periods with one outrun | Named | |
|---|---|---|---|
| 2, 80 and 80 MiB/s | From the first | The slow one, after 20 s | 51 steps in the last 10 s of 45, against 3 before |
| 80 each, and one begins to run a twentieth of the time | 12 | That one | |
| 80 each, one job | 0 | None | |
| 5 each, one job | 0 | None | |
| 20 each, three jobs | 0 | None | |
| No limit, two jobs | 0 | None | |

Of the 20 s, ten went to the relayed writes that were queued on the slow link already. So the ten seconds of larger clusters are missed.

## Other options

| | Against it |
|---|---|
| Only lower the bound to three | Tried: not named in 45 s |
| Compare relayed waits with the quickest of the three | Tried with that. It suspected a healthy lender in the trace, as replies come in lumps |
| Count the waits for each relay | On paper: more counting in every job's channels. And the quick relay is idle in most periods, so it too needs a memory of peaks |
| Compare its present load, not its peak, with the others' peaks | On paper: quicker for a lender that has just become slow. But a job on a thin link would lose relays whenever another job's burst ended |

## What is left

If no slab that the job uses lies on the two quick lenders, and no other job loads them, nothing outruns the slow one.
