# A mutex that a tuned loop had locked named no owner

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** a check of glibc's `__owner` failed for most of 350,000 locks, when memory was short.
- **Cause:** the imitation of `pthread_mutex_lock` cleared that field.
- **Fix:** it records the thread, as glibc does.
- **Test:** `a_locked_mutex_names_its_owner` in `tests/e2e/tests/tuning/observed_library_calls.rs`; seen to fail without the fix.
- **Cost:** a `gettid` for each lock through sectors.
