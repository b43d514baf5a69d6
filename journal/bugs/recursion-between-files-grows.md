# A recursion between two files had larger frames, even untuned

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** a level took 288 bytes where the stock build takes 64: on a fiber once tuned, and on any stack untuned.
- **Cause:** neither file showed the cycle, so a helper's buffer was inlined, within the limit for a function that may recurse. An
  untuned program has no larger stacks to make up for that. The rule: a program that fits its stack in the stock build still fits it.
- **Fix:** tuning finds cycles among the direct calls of the whole program. Where C or C++ is only compiled again, for hints or as
  the cold part of a large program, nothing more is inlined into a function that may recurse. A link with hints and `-flto` inlines as before.
- **Test:** `a_recursion_between_two_files_keeps_its_frames` in `tests/e2e/tests/tuning/sameness.rs`; its program showed both without the fix.
- **Cost:** each module is parsed once more. Not measured.
- **Attempts to break it:** a tester's notes: a cycle through three files, with two local functions of one name and a variadic one, on a fiber, under five sets of flags
  with and without LTO, in both scopes: no level was larger than the stock build's. Only a random plan at -Os took 16 bytes more than its 448.
