# A program with `--start-group` could not be tuned

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** lld said "may not nest --start-lib in --start-group".
- **Cause:** the bundle kept the group, and put `--start-lib` inside it.
- **Fix:** the bundle leaves groups out, in both spellings; lld does not need them.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `archives_in_a_group`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a second engineer tried `-(` and `-)` inside one `-Wl`, round two archives that need each other, one of
  them thin, stock and under `--whole-archive`; found nothing.
