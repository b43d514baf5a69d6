# Two hosts needed more memory than the rule of sizing says

**Status:** mended.

- **Found by:** the store's simulator.
- **How it showed:** in the simulator, two hosts of three lenders that were filled to 2.1 times refused an array, or did not regain their room for repair. The document and the test had been eased to 2.3.
- **Cause:** a slab had one standby for both copies, which on two hosts shares a host with one of them. With three lenders on each, no layout then holds more than 2.4 lenders' worth,
  and the rule allows 2.38. The rule that was broken: what `most_heap_bytes` says a cluster holds must be within reach of placement.
- **Fix:** each copy has a standby of its own, and a promise names one loss. The losses no longer constrain one another, and that layout holds 2.5. A repair also stays on its own host more often.
  [Sizing](../../docs/jobs/sizing.md) says 2.1 again.
- **Test:** `two_hosts_need_no_more_memory_than_three`, and `a_cluster_that_is_sized_by_the_rule…` with 2.1 for two hosts, in the store's simulator. The first was an expected failure before.
- **Cost:** four commands for a new slab where there were three, in the same round trip, and a second entry in the lenders' books. Version 13 of the protocol. Not timed.
- **Attempts to break it:** a tester's notes: the same campaign, about a fifth of it on two hosts. In one cluster that was full to the brim, 12 MiB were still on one host
  25 s after a replacement, which looks like the known open case; not pursued.
