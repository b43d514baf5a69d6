# The stand-ins for libstdc++'s containers ignored `--wrap`

**Status:** mended.

- **Found by:** reading, after the same mistake in `qsort`.
- **How it showed:** a wrapper of `new` or `strlen` got calls that the library makes by itself, and a wrapper of a tree's iterator got none.
- **Cause:** the stand-ins are linked into the program, and were chosen without a look at the link.
- **Fix:** a link that redefines a function which they replace or call gets no stand-ins.
- **Test:** `a_wrapper_gets_the_programs_calls_and_no_others` in `tests/e2e/tests/tuning/observed_library_calls.rs`.
- **Cost:** such a program's containers go by page faults in those calls.
