# A preloaded `operator new` with its own copy of libstdc++ was trusted

**Status:** mended.

- **Found by:** a tester of [the fix](library-ignores-its-hosts-operator-new.md) for preloaded allocators.
- **How it showed:** its new-handler read old values.
- **Cause:** it was taken for C++'s library by its symbols.
- **Fix:** that library is known by its file's name, and [a copy of it](library-with-static-libstdcxx-undoes-tuning.md) is trusted only if it is not preloaded.
- **Test:** `an_operator_new_that_comes_only_after_the_tuning_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: An allocator that was linked, preloaded over a static libstdc++, or preloaded for a dlopened library held. A program without
  PIE that takes `&operator new` answered wrongly, and any linked library built with -static-libstdc++ switched all sections off; both reproducers pass at a507aaf.
