# A library that gained an `operator new` after the tuning was trusted

**Status:** mended, and since then [for a library with a copy of libstdc++](library-that-gains-a-new-and-libstdcxx-is-trusted.md) too.

- **Found by:** a tester of [the fix](library-with-static-libstdcxx-undoes-tuning.md) that had reopened it.
- **How it showed:** after an upgrade of the library, its new-handler read old values.
- **Cause:** the job looked only at preloaded libraries.
- **Fix:** it looks at all, and spares only a linked copy of C++'s own.
- **Test:** `an_operator_new_that_comes_only_after_the_tuning_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** a job whose `operator new` comes from a shared library runs without sections.
- **Attempts to break it:** a tester's notes: a plain `operator new` held, also with `--hash-style=sysv`. A library that gains only `operator new[]`, or only the aligned
  form, is still trusted, and gave a wrong answer.
