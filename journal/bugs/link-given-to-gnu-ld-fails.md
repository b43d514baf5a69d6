# A line that was handed to GNU ld failed there

**Status:** mended.

- **Found by:** a tester of [the fix](lld-links-another-program-than-gnu-ld.md) that had caused it.
- **How it showed:** links of bitcode, and those with lld's own options, failed; so did a library with its own `farside_sync`.
- **Cause:** lld was not tried after GNU ld, and our stand-in was a strong symbol.
- **Fix:** lld links what GNU ld cannot, and the stand-in is weak.
- **Test:** none of its own. The tester's script failed before the fix, and passes.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: misordered archives, which GNU ld refuses, were linked by lld and tuned; a library that calls the sync linked with options
  of GNU ld's. It held; Rust was not tried.
