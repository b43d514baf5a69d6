# Rounded sizes broke the rule for sizing a cluster

**Status:** mended for blocks. Open for mappings of a few MiB, and for blocks that `realloc` has made that large.

- **Found by:** a tester of the promises on capacity.
- **How it showed:** lenders that hold 487 MiB by the rule refused 440 MiB in blocks of a power of two and a header.
- **Cause:** there were four size classes to each doubling, then whole pages, then whole lines. The rule allows a twentieth, and these took up to a quarter, or a half at a tuned site.
- **Fix:** a size class that has 4 MiB of an arena goes on in [fine classes](../../crates/heap/src/class.rs), 32 to each doubling. In an arena of 32 MiB these also serve common sizes of up to 128 KiB that fill their pages badly.
  Once objects' last lines waste 16 MiB and a 64th of the heap, blocks that would add to that are runs of pages.
- **Tests:** `rounding_stays_within_the_sizing_rule` in the heap's tests, and `blocks_of_a_power_of_two…` in `room.rs`; seen to fail without the fix.
- **Cost:** speed was not measured. `malloc` looks at a second stack for a fine class. Many fine classes above 1 KiB have no plots, so threads share their lines. A large block that is a run is no object
  of its own for sections, and is copied when it first grows. A heap that uses all sizes heavily has about 10 MiB more of spans that are only begun.
- **What is left:** mappings and resized blocks stay objects, because those grow without a copy: `rounded-mappings-break-the-sizing-rule` in `tests/bugs`.
- **Attempts to break it:** none yet by anyone but its author.
