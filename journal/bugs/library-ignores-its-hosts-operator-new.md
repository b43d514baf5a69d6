# A tuned library kept its buffers over its host's `operator new`

**Status:** mended, and [since then for Rust too](rusts-allocator-hides-another-malloc.md).

- **Found by:** a tester of [the fix](prebuilt-operator-new-runs-behind-buffers.md) for prebuilt allocators.
- **How it showed:** the host's new-handler read old values, if the allocator came from another library, or the host was started by a script.
- **Cause:** a library cannot know its host when it is tuned.
- **Fix:** a tuned library trusts no call of `malloc` or `new`. And a job whose `operator new` comes from a shared library other than C++'s own runs without sections, as it does for such a `malloc`.
- **Test:** `an_operator_new_that_comes_only_after_the_tuning_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** a library's loop empties its buffers at each allocation; and such a job is served by page faults. Not measured.
- **Attempts to break it:** a tester's notes: preloaded jemalloc, mimalloc, tcmalloc and TBB, and a tuned LevelDB library, gave the stock output far. A preloaded `new`
  from a library with a static libstdc++, or with only a SysV hash table, is still trusted and gives a wrong sum
  ([preloaded-new-with-static-libstdcxx-is-trusted](preloaded-new-with-static-libstdcxx-is-trusted.md)).
