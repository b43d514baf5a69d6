# Tuning failed on a library that was built with debug information

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** for a Rust `cdylib` in cargo's `dev` profile: "PHI Node must not have any attached DbgRecords".
- **Cause:** [the test for the runtime's presence](program-linked-to-tuned-library-aborts.md) put its phi after the debug records
  of the next instruction. It is added after the net for invalid rewrites, so the whole tuning failed.
- **Fix:** the phi goes before those records. The pass's other phis go before a phi, or into a new block.
- **Test:** `a_debug_record_may_follow_a_call_of_the_runtime` in `crates/pass/src/rewrite/standalone.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** A second engineer tuned jq's library at `-O0 -g3`, a C++ one with `-g`, `-g3`, `-gsplit-dwarf` and `-flto`,
  also by random plans, and a Rust `cdylib` in the `dev` profile. Every tuning succeeded.
