# A library that gained only `operator new[]` was trusted

**Status:** mended.

- **Found by:** a tester of [the fix](library-that-gains-a-new-after-tuning-is-trusted.md) for plain `new`.
- **How it showed:** its new-handler read old values.
- **Cause:** the job looked for one name.
- **Fix:** it looks for each form of `new` that tuning trusts, and for the usual forms of `delete`.
- **Test:** `an_operator_new_that_comes_only_after_the_tuning_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** as there.
- **Attempts to break it:** a tester's notes: Libraries that gained only the aligned or only the nothrow `new[]` after the tuning gave the right sum in far memory.
