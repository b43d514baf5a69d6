# An eviction storm on full links collapsed

**Found by** a test from outside, on three lenders of one thread each, behind real queues (`tbf`, 300 Mbit/s).

**How it showed.** Four jobs rewrote 47 MiB/s together, and ten jobs 6. The links stayed full, and the lenders closed 1,216 connections in a minute. No answer was wrong.

**Cause.** A crowded worker postponed new writes only while *no* holder of a buffer had been quiet for a second. On a full TCP link one nearly always has.
So all postponed writes began, and displaced half-received ones. Each of those cost a fence and ended a relay, which added connections.

**Fix.** [The intake](../../crates/lender/src/serve/intake.rs) bounds the large writes, and lets jobs take turns. A stalled write makes way only if seven in eight have stalled, and then for one newcomer.
[The design's page](../lender-write-storms.md) has the options and the numbers.

**Test.** `no_write_is_dropped_in_a_storm_although_one_is_quiet_throughout` fails without the fix. `writers_that_have_stopped_halfway_make_way_for_one_that_has_not` holds the other side.

**Cost.** None while a worker receives fewer than 32 relayed or 48 direct lines at once. Those limits were 48 and 60.
