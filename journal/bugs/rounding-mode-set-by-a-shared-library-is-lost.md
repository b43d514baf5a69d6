# A shared library's rounding mode, and an infinity that was only passed on, were lost

**Status:** mended, and [since then more widely](rounding-mode-set-by-assembly-is-lost.md).

- **Found by:** a tester of [the fix](rounding-mode-and-flags-lost-across-files.md) and its sibling for NaN.
- **How it showed:** an interval had no width, and `isinf` was folded to 0.
- **Cause:** only objects were searched for `fesetround`, and only instructions for assumptions.
- **Fix:** so are the user's shared libraries, and functions' signatures.
- **Test:** the second halves of those two fixes' tests; seen to fail without this one.
- **Cost:** as there.
- **Attempts to break it:** a tester's notes: a stripped library held. A mode that a library's own library sets is still lost once tuned
  ([rounding-mode-set-by-an-indirect-library-is-lost](rounding-mode-set-by-an-indirect-library-is-lost.md)).
