# An inlined wrapper of `new` hid a refusal

**Status:** mended.

- **Found by:** a tester of [the fix](refusal-hidden-by-inlined-malloc-wrapper.md) for `malloc`.
- **How it showed:** once tuned, a trial `new` of 10 GB fitted a cluster of 2 GiB.
- **Cause:** as for `malloc`.
- **Fix:** the calls of `new` that the first compilation left may not be dropped.
- **Test:** `a_refusal_shows_through_a_wrapper_of_new` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none measured.
- **Attempts to break it:** a tester's notes: nothrow and aligned `new`, a `unique_ptr` and a `vector`, from files built with -O2, -O0 and `-fno-exceptions`, all showed
  the refusal, untuned and tuned, locally. It held.
