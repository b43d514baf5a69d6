# Connections without the secret could take a lender's descriptors, or much memory

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** found by reading, and measured: under TLS 4,000 unfinished handshakes took 31 MiB, and each of up to eight workers kept
  4,096. Under a low limit on open files, silent connections kept everyone else out for 30 s.
- **Cause:** the bound on strangers was for each worker, and a shortage of descriptors closed only jobs' connections. The rule: a stranger
  gets a fixed amount, and gives way to jobs.
- **Fix:** the 4,096 are for the whole lender. When descriptors are short, connections that have proved nothing in a second go first.
- **Test:** `the_bound_on_strangers_is_for_the_whole_lender` in `crates/lender/tests/by_hand/strangers.rs`, and
  `silent_strangers_make_way_when_a_lender_is_out_of_descriptors` in `tests/e2e/tests/cluster/without_the_secret.rs`; both seen to fail without the fix.
- **Cost:** a job's handshake is cut off, and has to be repeated, if 4,096 newer connections arrive before its end.
- **Attempts to break it:** A second engineer read the fix, and held 600 connections that replayed recorded handshakes, under load
  (`handshakes-damaged`); found nothing. Descriptors were not made short.
