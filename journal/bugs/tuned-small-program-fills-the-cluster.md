# Once tuned, a program of 23 MiB reserved 768 MiB

**Status:** mended, in two steps. [The second](tuned-small-heap-reserves-too-much.md) has today's limits.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 24 small hash tables, each with an arena of its own, were refused memory by an empty cluster of 2 GiB.
- **Cause:** each arena reserved ahead by itself, the first time without any limit. The rule: what is reserved ahead must not be what an allocation lacks.
- **Fix:** a job's arenas together reserve ahead at most 48 MiB or half its heap, and at most a sixty-fourth of the lenders' room. No room is made for such spare. It still cannot be given back.
- **Test:** `many_arenas_together_reserve_little_ahead` in `crates/cache/tests`; seen to fail without the fix.
- **Cost:** arenas grow in smaller steps, so they have more slabs, and a gather makes more requests. Not measured.
- **Attempts to break it:** A second engineer ran the saved `small-heap` seven times. It still failed each time: the tuned client reserved 96 to 114 MiB for a few megabytes, where 76 are
  allowed. That led to the second step.
