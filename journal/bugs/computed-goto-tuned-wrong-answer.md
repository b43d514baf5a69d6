# Tuning miscompiled a function that dispatches by computed `goto`

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** an interpreter whose handlers run straight into loops printed 1 once tuned, with status 0.
- **Cause:** splitting a block moved its beginning to a new block and redirected the edges, but the label's address still named
  the rest. The rule: whatever leads to a block, an edge or its address, must still lead to its first instruction.
- **Fix:** `Block::split_before` moves the address too. Every rewrite splits blocks through it: versions, strips, handovers,
  slices' launches and sectors. `split_edge` refuses the edges of a computed jump, and code that holds one was already never
  copied. After each function is rewritten, the pass checks that computed jumps have as many reachable targets as before, which
  LLVM's verifier does not.
- **Test:** `crates/pass/tests/snapshots/computed_jump.ll`; seen to fail without the fix. The differential fuzzer generates
  interpreters.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer tried threaded code in far memory, differences of labels, `asm goto`, and Lua 5.4,
  each also under the restless governor. All printed what the stock build does.
