# With `-flto` a table or a `pow` differed in its last bit

**Status:** mended for `-flto=thin`, and since then for [a full `-flto`](full-lto-rounds-otherwise.md) and [beside files without the flag](file-without-lto-is-inlined-by-the-link.md). So is [Rust](rusts-powers-round-otherwise.md).

- **Found by:** the author of [the fix for other builds](tables-differ-under-other-flags.md), by its generated tables.
- **How it showed:** about 4% of them differed from the stock build's at `-O2 -flto=thin`, tuned or not.
- **Cause:** the second link left those calls open, and optimised harder than the first.
- **Fix:** the first link's passes are run again, with and without folding. If nothing differs, all calls are settled. Otherwise the modules import only what they did then, and
  [those concerned](../../crates/driver/src/link/relink/arithmetic.rs) are tuned as that link optimised them. An untuned program with such calls keeps its first link.
- **Test:** `tables_and_powers_that_the_users_own_lto_computes` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such an untuned program gets no hints. Tuning optimises its modules with such calls two or three times more, and serves already unrolled loops less well.
- **Attempts to break it:** a tester's notes: 100 generated programs of eight tables each were compared with the stock build, untuned and tuned. All 60 without LTO, or
  wholly with `-flto=thin` or `-flto`, matched to the bit. Three of 40 with a file compiled without the flag differed in a last bit, which has been mended since.
