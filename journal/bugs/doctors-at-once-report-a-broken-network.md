# Doctors that ran at once blamed a healthy network

**Status:** mended.

- **Found by:** a tester of [the fix](sync-confirms-beside-a-lender-that-cannot-be-copied.md) that had caused it.
- **How it showed:** of twelve at once, most failed.
- **Cause:** a lender runs 64 probes at a time and drops the rest, which looked like broken paths.
- **Fix:** a doctor asks each lender for one probe at a time, and a path must fail twice. Over 64 doctors at once may still be misled.
- **Test:** none of its own. The tester's script failed before the fix, and passes.
- **Cost:** a broken path is reported 5 s later, and only the first of each lender.
- **Attempts to break it:** a tester ran 40 at once, which broke the first form of this fix. That case now passes.
  A tester's notes: 12 at once held; of 40 at once, 12 and 9 still blamed the network (forty-doctors-still-report-a-broken-network).
  A tester's notes: 40 at once on eight lenders all passed, and a paused lender was not blamed on the network. No broken path was tried.
