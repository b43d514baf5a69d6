# A moving `realloc` could run out of frames

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** by reading. The crash needs over 8,192 dirty split lines, and so a heap of 16 GiB, and we did not run that.
  We did see all of a block's split lines go in flight at once while the lenders were paused.
- **Cause:** `resize` evicted each split line without heeding the window of write-backs, and each write-back takes one of a fixed
  number of frames. The rule: whatever is in flight is bounded.
- **Fix:** `resize` waits for the window. Eviction itself also refuses a split line once half of the frames are in use, for the
  other callers that do not heed the window.
- **Test:** `crates/cache/tests/paused.rs`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer read the callers that evict without the window (`relocate`, `punch`, sharing, a drain's zeros), and found
  nothing. That was reading only.
