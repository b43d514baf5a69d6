# A pause of all lenders was reported as a full cluster

**Status:** mended.

- **Found by:** a test from outside, at 0e2a4fd6.
- **How it showed:** a process made its first far allocation during a pause of 30 s. After 20 s it was told that the lenders had no room.
- **Cause:** a lender was waited for only while it was listed or had copies, and paused lenders lose their leases.
- **Fix:** with fewer than two hosts in service, an allocation waits its timeout for any lender that is silent, listed or not; so it does if it has heard of none. A refusal says which of these it is.
- **Test:** the simulator's `a_first_allocation_outlasts_a_pause…`.
- **Cost:** none.
