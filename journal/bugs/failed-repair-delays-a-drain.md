# A failed repair delayed a drain for a quarter of an hour

**Status:** mended.

- **Found by:** the simulator, with seeds 47100, 60649 and 92684 of lenders that cannot reach each other.
- **How it showed:** a slab was still on a draining lender 900 s after the last fault.
- **Cause:** after a failed pull a slab rests four times as long as that took. That is not meant for repairs, but followed them too; and the fifth pull of a repair can take four minutes to fail.
- **Fix:** only a pull that was no repair is followed by a rest. And a source that does not even shake hands gets 30 s at most, where each failure used to double that, up to 320 s. One that does gets as long as before.
- **Test:** `a_repair_that_took_minutes_to_fail…` in the store's simulator; those seeds fail without the fix. Those of `no_pull_waits_for_minutes…` showed the long wait.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A tester drained a lender beside a crash or a pause, under writes, with all lenders unable to reach each other, also with
  extra copies of hot slabs. All seven drains ended within 16 s and every answer was right; the long delay itself was not reproduced outside the simulator.
