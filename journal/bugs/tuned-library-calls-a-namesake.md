# A tuned library called the program's function in place of its own of that name

**Status:** mended.

- **Found by:** a test from outside, with two programs.
- **How it showed:** -21 for 42: with `-flto`, and with `-fno-semantic-interposition` under `--scope ran`.
- **Cause:** tuning decided for each symbol whether the loader binds it, but the stock build decides for each call. LTO inlines some calls. And the compiler can bind a call only within its object, which tuning cut in two.
- **Fix:** a module in which LTO may have inlined a replaceable function first gets LTO's passes again. One that [binds its own exports](../../crates/pass/src/binding.rs) is neither cut nor inlined elsewhere.
  And the second link binds directly whatever the first never reached through the loader.
- **Test:** `a_call_that_was_bound_inside_its_library…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** the first kind of module is tuned after unrolling, and the second is compiled in one piece. `-fvisibility=hidden` avoids both.
