# One client of the metrics port grew a lender without bound, or silenced `/health`

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 24 MiB of headers grew a lender by 538 MiB. A request that announced a body and sent none stopped all answers.
- **Cause:** `tiny_http` bounded neither headers, connections nor time, and read bodies on the one thread that answered. The rule: whatever
  a stranger can make us hold or wait for has a fixed bound.
- **Fix:** as for [the request that ended a lender](metrics-request-kills-lender.md). No socket blocks, a connection lasts at most 30 s, and
  the 65th displaces the oldest. Requests for one page share its making, and rounds are 5 ms apart, so clients cannot keep a job busy with
  reports either.
- **Test:** `tests/e2e/tests/cluster/without_the_secret.rs`, `endless_and_unfinished_requests_take_no_memory_and_hold_up_nobody`; seen to fail without the
  fix.
- **Cost:** a scraper that sends nothing while 64 newer connections arrive is cut off.
- **Attempts to break it:** A second engineer tried hundreds of clients that never read, with a stopped job and without etcd (`metrics-besieged`, in
  which a lender of 7f4d0a7 grows by 4.4 GiB); found nothing. By reading: one thread makes the pages, so a slow `/health` still delays other clients.
