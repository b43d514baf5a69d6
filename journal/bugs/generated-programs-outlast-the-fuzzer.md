# Under `--governor general`, a loop without a general version kept a wrong plan

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** generated programs 500014 and 500021 fetched hundreds of gigabytes, and exceeded the limit of 300 s.
- **Cause:** that mode dropped every report, also those of loops that had no general version to be held in. The rule: forcing one
  choice must leave the others to the governor.
- **Fix:** a loop that is not running its general version is governed as usual.
- **Test:** `a_loop_that_is_not_general_is_governed_as_usual` in `crates/sections/src/governing/modes.rs`; seen to fail without
  the fix. Both programs now pass.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer ran four wrong plans and five tangled loops under `--governor general`, and some hundreds of new
  generated programs, a sixth of whose runs use it. Found no loop that kept its plan. The two programs were not run again.
