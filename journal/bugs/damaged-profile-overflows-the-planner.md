# A count in a damaged profile overflowed the planner

**Status:** mended.

- **Found by:** `whatever_is_read_from_a_damaged_profile_gives_a_valid_plan`, by chance.
- **How it showed:** a panic in a debug build.
- **Cause:** a count of misses was doubled.
- **Fix:** it saturates.
- **Test:** the same, with that seed kept in `crates/plan/proptest-regressions`. Four runs of 80 s found no other case.
- **Cost:** none.
