# A write that kept a line's CRC was lost

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** by reading. A line that is mapped clean is writable for a moment, and a store in that moment is found only by
  the line's fingerprint. We did not hit that moment in a running job.
- **Cause:** the fingerprint was a CRC-64, and replacing a record together with its own CRC-64 leaves that unchanged. The rule: no
  ordinary data may collide more often than by chance.
- **Fix:** the fingerprint is XXH3, with a random seed for each job.
- **Test:** `a_record_that_ends_in_its_own_checksum_changes_the_fingerprint` in `crates/cache/src/lines/effects.rs`; seen to fail
  without the fix.
- **Cost:** a pass over a line took 114 µs with XXH3 and 74 µs with the CRC in [an earlier measure](../cache-clean-lines.md), and
  512 and 239 µs when cold. A clean line needs two. Not measured again.
- **Attempts to break it:** a tester's notes: Only read: the hash covers the whole line under a random seed, and no way to a collision was seen.
