# A library that gained its own `operator new` and a copy of libstdc++ was trusted

**Status:** mended.

- **Found by:** the author of [the earlier fix](library-that-gains-a-new-after-tuning-is-trusted.md), by reading.
- **How it showed:** after an upgrade of the library, its new-handler read old values.
- **Cause:** the job assumed that tuning had seen every linked library with such a copy.
- **Fix:** a tuned program that trusts `new` says so in an ELF note. Its job then spares no library that defines an operator.
- **Test:** `and_one_that_a_library_gains_together_with…` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** such a job runs without sections until it is tuned again, even if the copy has the usual `new`. A program that an earlier release tuned has no note.
- **Attempts to break it:** a tester's notes: A stripped tuned program whose library gained an aligned or a nothrow `new[]`, with and without a copy of libstdc++, gave
  the right sum in far memory.
