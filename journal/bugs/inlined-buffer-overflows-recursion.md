# Tuning inlined a helper's large buffer into a recursive function

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a recursion 5,000 deep overflowed 8 MiB, where the stock build needs under 512 KiB.
- **Cause:** each callee in a loop could add 2 KiB, and nothing asked whether the caller recurses. The rule: what tuning adds to
  such a frame is bounded.
- **Fix:** a function that may recurse gets a limit of four times its own variables and 256 bytes (`crates/pass/src/frames`).
  Our inlining keeps the sum within it, and LLVM's keeps each callee within it.
  An untuned program that is compiled again for its hints gets the same limits (`no_buffer_of_another_file_joins_a_recursive_frame`).
- **Test:** `tests/e2e/tests/tuning/sameness.rs`, `recursive_frames_stay_small_and_jumps_stay_jumps`; seen to fail without the fix.
- **Cost:** some callees with variables stay calls. At 256 MB in 64 MiB, `join` fetched 2.4% of its bytes by faults,
  and `rollup` and `pagerank` under 0.1% (one run each).
- **Attempts to break it:** a second engineer compared the frames of seven C++ recursions in two files, from `-O0` to `-O3`: mutual, virtual,
  through `std::function`, with exceptions, a variable-length array and a computed `goto`.
  [One between two files](recursion-between-files-grows.md) grew fivefold, even untuned; that is mended.
