# A loop that lost its buffers took a whole line for each store, for minutes

**Status:** mended.

- **Found by:** the long checker, with seed 1, on a busy machine: clusters 1035 and 1047.
- **How it showed:** a round of `deal` had not ended after two minutes. One job had moved 28 GB for 80 MiB of stores. No answer was wrong.
- **Cause:** by its stacks and figures: a section that is refused its buffers uses a tile until the next poll, and that comes after a number of iterations which was chosen while they were quick. The rule: a wrong mode is left in bounded *time*.
- **Fix:** a tile whose jumps have taken a quarter of a second since the last poll leaves the rest to page faults, until the next.
- **Test:** `crates/sections/tests/crawling.rs`; seen to fail without the fix. The two clusters depend on timing, and were not reproduced.
- **Cost:** none measured.
- **Attempts to break it:** a tester's notes: A tuned program whose tiles turn from sweeping to jumping, with strides and three threads, gave the stock sum at a 300 µs
  round trip, with and without the governor.
