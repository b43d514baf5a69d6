# Tuning Lua did not end

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** Lua 5.4, tuned on its own tests, had not finished after 16 minutes of processor time. PCRE2 with a random plan
  stood for 9 minutes in one module.
- **Cause:** a caller was charged for a callee's size, but not for what the same round inlined into that callee, and a module had
  no limit. And a function's budget counted its blocks before its checks were inlined, which multiplies them by about six. The rule:
  the work on one function is bounded.
- **Fix:** a function stops at 8,000 instructions in all, and a module at twice its size and 8,000. A rewrite that would have over
  about 19,000 blocks is dropped, and `explain` says so. LLVM's time is still estimated, not limited.
- **Test:** three tests of sizes in `crates/pass/src/canonicalise.rs`, each seen to fail without its fix; and
  `the_blocks_that_checks_will_add_count_against_it` in `crates/pass/src/rewrite/net.rs`.
- **Cost:** none for 17 jobs and programs of the corpus, which use at most a fifth of a module's room.
- **Attempts to break it:** a tester's notes: a generated chain of 6,000 looping functions tuned in 93 s (102 s at 42b093a), and gave the right output.
