# An allocation gave up on restarting lenders before their `--stop-timeout`

**Status:** mended.

- **Found by:** a test from outside of [the limit on that wait](allocation-waits-for-lenders-that-never-return.md), which brought it.
- **How it showed:** a rack that could not drain fully was restarted with a timeout of 150 s. An allocation within the reservation was refused after 120 s, and the lenders left as planned half a minute later. Our own manifest for Kubernetes sets ten minutes.
- **Cause:** a lender that still ran was expected for two minutes after the process first heard of its stop, whatever its timeout.
- **Fix:** the lender says when it is two minutes past its timeout. See [the rule](../lenders-that-are-expected-back.md), which also has the cost.
- **Test:** `an_allocation_waits_for_lenders_that_are_within_their_stop_timeout`, in the simulator.
