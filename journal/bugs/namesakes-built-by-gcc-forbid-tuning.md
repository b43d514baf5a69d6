# Members of one name that GCC had built forbade tuning

**Status:** mended.

- **Found by:** a tester of [the fix](rivals-with-one-member-name.md) that had caused it.
- **How it showed:** a program with such a library could not be tuned.
- **Cause:** GCC's unique symbols counted as rival definitions.
- **Fix:** only plain global ones do.
- **Test:** `members_of_one_name_and_old_constructors…` in `tests/e2e/tests/toolchain/relinking.rs`. The tester's script failed before the fix, and passes.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: GCC's members of one name with inline and thread-local variables, templates' statics and common symbols linked, tuned and
  printed the stock output.
