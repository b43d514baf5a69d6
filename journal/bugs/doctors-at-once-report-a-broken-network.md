# Doctors that ran at once blamed a healthy network

**Status:** mended.

- **Found by:** a tester of [the fix](sync-confirms-beside-a-lender-that-cannot-be-copied.md) that had caused it.
- **How it showed:** of twelve at once, most failed.
- **Cause:** a lender runs 64 probes at a time and drops the rest, which looked like broken paths.
- **Fix:** a path counts as broken only if it also fails when tried by itself.
- **Test:** none of its own. The tester's script failed before the fix, and passes.
- **Cost:** a broken path is reported 5 s later.
- **Attempts to break it:** none yet by anyone but its author.
