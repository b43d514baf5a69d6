# Sums that the compiler may reorder depended on the budget and on timing

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** with `-ffast-math` or `omp simd`, a tuned job printed another sum in every run.
- **Cause:** LLVM vectorised each version of a loop in its own way, and the governor chooses among them by the clock. The rule:
  all versions of a piece of code compute the same bits.
- **Fix:** code that is copied loses its fast-math flags and its requests to vectorise, and its remaining callees are not inlined.
  A loop that only sweeps and sums keeps its one version, and with it the order of the stock build. An untuned program with such
  flags is not compiled again. See `crates/pass/src/rewrite/rounding.rs`.
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `sums_that_may_be_reordered_are_the_same_in_every_version`; seen to fail without the
  fix.
- **Cost:** such sweeps are served by page faults, and other such sums are scalar. Those may differ from the stock build, as
  `docs/limits.md` says. Not measured.
- **Attempts to break it:** a second engineer tried sums through callees, complex sums, `omp simd` with `expf`, and divisions and
  roots in place, at `-O3 -ffast-math -march=native`. Five runs with different budgets and governors printed the same. The
  divisions and roots differed from the stock build's.
