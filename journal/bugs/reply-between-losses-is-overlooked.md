# A write to a hot slab timed out although its lenders were replying

**Status:** mended.

- **How it showed:** in one congested run of the simulator in 22,000, a slab with eight copies on slow lenders that shed connections was called unreachable.
- **Cause:** a lender's reply ended a request's run of lost connections only if no other lender's connection was lost after it. The rule: the timeout measures a lack of progress.
- **Fix:** a reply counts if it came after that lender's own last loss.
- **Test:** `a_lenders_reply_counts_although…`, in the store's simulator; its seed was seen to fail without the fix.
- **Cost:** none known.
- **Found by:** the simulator's soak.
- **Attempts to break it:** a tester's notes: reran the proxy that resets writes while reads pass, with one, two and all four lenders bad, once each: the bad ones were
  replaced, or the job ended with 69, and nothing hung. A hot slab with eight copies was not tried.
