# The slow line was that of an older Python thread which waited on a lock

**Status:** mended.

- **Found by:** a test from outside. It was a regression of 1f16e899.
- **How it showed:** a second thread ran a DuckDB query, and its delay was put down to the main thread's `SimpleQueue.get()`.
- **Cause:** a thread in `futex` [ranked](slow-line-is-a-sleeping-threads.md) with one that runs, and the oldest won.
- **Fix:** it ranks behind one that runs or faults, and still before the standard library's idle threads.
- **Test:** `a_librarys_threads_are_charged_to_a_python_thread_that_runs_and_not_to_an_older_one_that_waits_on_a_lock`.
- **Cost:** if a library has no Python frames and its caller only waits, an unrelated thread that runs is now blamed even if it is newer.
