# A job that only read never gave up a lender that moved no data

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** behind a path that lost large packets, a reader stalled for 10 to 26 s again and again, and no copy was replaced.
- **Cause:** a lender was reported only if *one request* lost three connections, and a read loses one before the other copy serves it. Small pings kept it trusted.
- **Fix:** each connection that is given up for its silence is reported to the coordinator, which demands a `Probe` of 16 KiB each way on the session.
  A lender that cannot answer that is silent like any other: it is logged, read around and replaced.
- **Test:** `a_reader_gives_up_a_lender_that_loses_large_packets…` in `crates/store/tests/faults`; seen to fail without the fix.
- **Cost:** a new command on the wire. The first stall, of about two seconds, remains.
- **Attempts to break it:** A second engineer dropped large packets one way and both ways, on one lender after another, with TLS too, and on the job's own link: 11 runs of mixed reads and
  writes. No hang and no wrong answer. No fault lasted a minute.
