# With an explicit `--unreachable-timeout`, an allocation did not wait for restarting lenders

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** two of four lenders, or all, took 10 s to restart. With `--unreachable-timeout=10m`, an allocation within the reservation was refused in 0.3 s. Without the option it waited, and was granted.
- **Cause:** the flag that allows waits without a limit also guarded the [wait for restarts](../lenders-that-are-expected-back.md).
- **Fix:** every job waits for restarts, also of one lender of two. With an explicit timeout, the wait does not set the allocation's clock back, and ends when that runs out.
  Further allocations then do not wait for the same restart: Python answers a refusal with thousands more, and each would have had the whole timeout.
- **Test:** `an_allocation_waits_for_restarts_until_an_explicit_timeout_and_no_longer`.
- **Cost:** none without the option. With it, a refusal comes later if stopped lenders never return.

## One of two lenders that has already left

A second test from outside found that such a job was still refused at once when one of two lenders had *left*, in 3 of 3 tries. The wait had looked only for a lender that was still stopping.
Now a job that has lost its second host waits for one expected lender too, within its timeout. The test is `an_allocation_with_an_explicit_timeout_waits_for_one_of_two_lenders_that_has_left`. It costs nothing while two hosts serve.
