# A budget larger than the machine was followed

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** told that its machine had 256 MiB, a job with a budget of 1 GiB warned, and grew to 605 MiB.
- **Cause:** `farside run` knew the limit, and only warned. What cannot be kept must be refused at the start.
- **Fix:** it is refused with status 78, and the message gives the limit.
- **Test:** `footprint.rs`, `a_budget_that_is_too_small_or_beyond_the_machine_is_refused`. It used to assert the warning and status 0.
- **Cost:** a small job whose budget was too large used to run, and is now refused.
- **Attempts to break it:** A second engineer read how the limit is found. It missed `memory.high`, above which a job nearly stands still, and a first-version
  cgroup whose memory controller is mounted with another. Both are mended, with a unit test in `crates/launch/src/memory.rs`; no real cgroup was tried.
