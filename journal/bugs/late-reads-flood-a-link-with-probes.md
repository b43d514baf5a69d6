# Late reads flooded a full link with probes

**Status:** mended.

- **Found by:** a tester, who ran the flood's `records` beside 1229e506, with 6 jobs and 18 lenders.
- **How it showed:** at depth 1 a demand read's p99 wait was 131 ms, and 185 in an earlier run, against 4.9 at 1229e506. Throughput was 13 MB/s.
- **Cause:** a prefetch that only waited its turn counted as [late](../store-slow-lenders.md), and had its lender probed with 16 KiB. That takes 13 ms of such a link, and made more reads late.
- **Fix:** the probe is sent only if the same lender is late again, and has answered nothing as large meanwhile. The wait is then 2.4 ms, at 19 MB/s.
- **Test:** `one_late_read_goes_elsewhere…` in the store's dispatcher.
- **Cost:** a path that loses large packets is found by a channel's second late read, not its first.
