# A `switch` with several cases to one block could not be tuned

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** LLVM's verifier said "PHI node has multiple entries for the same basic block".
- **Cause:** a value that was moved to a stack slot got a load for each edge. The rule: a phi has one value for each block.
  `spill_escaping_values` had the same flaw, for which no program was found.
- **Fix:** all three places use `Value::load_in_uses`. As a net, a function whose rewrite does not verify is left as it was, and
  `tune` and `explain` say so. The tests set `STRICT_FARSIDE_REWRITES`, which makes that an error. So is
  [a panic](panic-in-the-pass-fails-the-tuning.md).
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `a_switch_whose_cases_share_a_target`; seen to fail without the fix. The net has tests
  in `crates/driver/src/tune/net.rs`.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer tried nested switches with shared targets, `goto`, `continue` and an early return in a
  gather, at `-O0`, `-O1` and `-O3`, with strict rewrites; found nothing.
