# Inlining between files changed how plain arithmetic rounds

**Status:** mended, for builds without `-flto`.

- **Found by:** a tester of users' programs.
- **How it showed:** with `-O2` alone, `1 - d * n` from another file gave -5.55e-17 for 0, and `pow(x, 2)` lost its last bit. With `-march=x86-64-v3` in the
  caller's file, a count of parallel vectors was 688,515 for 9,001,999. No tuning was needed.
- **Cause:** clang leaves open whether `a * b + c` is fused, and LLVM replaces calls of the C library once it knows an argument. The second link inlines more
  than the stock build, and so chose otherwise. The rule: code computes the same bits wherever it is inlined.
- **Fix:** [both choices are settled](../../crates/pass/src/settle/mod.rs) in every module before anything is inlined. Objects that the first link itself
  compiled, as with `-flto` and in Rust, have no machine code to agree with, and are left alone.
- **Test:** `arithmetic_rounds_as_in_its_own_file_wherever_it_is_inlined` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** a second link parses each module once more. Looking ahead no longer passes through `pow` under `-fno-math-errno`. Not measured.
- **Attempts to break it:** a tester's notes: tables of constants were filled by `a * b + c` (five sizes), and by `sinf` and `tanhf` (16 untuned builds, all as stock).
  The fix broke one: a table of 32 that the stock build folds fused is now folded unfused, in one file and untuned
  ([settled-multiply-add-differs-from-stock](settled-multiply-add-differs-from-stock.md)).
