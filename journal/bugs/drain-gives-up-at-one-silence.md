# `farside drain` and `farside resize` gave up when their lender was silent for three seconds

**Status:** mended.

- **Found by:** the short checker, when [its proxy jammed](checkers-proxy-jams.md).
- **How it showed:** `cannot ask ADDRESS: timed out`, and status 1, in the middle of a drain that went on and would have ended.
- **Cause:** both commands watch the lender by asking it again and again. One question without an answer ended them, although `--patience` allows two minutes without progress.
- **Fix:** once the order is given, silence counts against `--patience`. A lender that refuses the call, or another in its place, still fails the command at once. So does silence before the order is given.
- **Test:** `a_drain_outwaits_a_pause_of_its_lender` and `a_resize_outwaits_a_pause_of_its_lender`. Both fail at 713d97fa.
- **Cost:** if the lender's machine loses power during a drain, the command fails after two minutes, and not after three seconds.
