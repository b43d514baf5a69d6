# Tuning took time cubic in a loop's branches and carried values

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a loop with 400 running maxima was not tuned in 60 s.
- **Cause:** runahead analysed the whole loop again for each carried value, and for each section. Then LLVM tried to vectorise the
  400 phis of each version. The rule: the work on one function is bounded.
- **Fix:** at most 32 values are tried one by one, the analysis is kept between sections, and a function with very many phis is
  not vectorised. Each function also has a budget of steps (`crates/pass/src/effort.rs`); one that spends it is left as it was,
  and `tune` and `explain` say so. LLVM's own time is only estimated, from the number of blocks.
- **Test:** in `crates/pass/src/rewrite/net.rs`, `twice_the_branches_and_carried_values_take_about_four_times_the_work` counts
  steps, and was seen to fail without the limit of 32; `only_a_function_that_exceeds_the_budget_is_left_out` tests the budget. The
  reproducer was run again, and its tuning takes 24 s of processor time.
- **Cost:** a loop with over 32 values that wait for a gather may look ahead less well. Not measured.
- **Attempts to break it:** others tuned Lua and PCRE2, and found that [LLVM's own time was not bounded](tuning-an-interpreter-does-not-end.md).
  A tester's notes: A loop of 1,500 branching random updates was left as it was, with a warning and the right output, after 131 and 143 s; at 42b093a it had not ended in
  200 s.
