# A prebuilt `operator new` ran behind a loop's buffers

**Status:** mended; see also [the allocators that come later](library-ignores-its-hosts-operator-new.md).

- **Found by:** a tester of users' programs.
- **How it showed:** a new-handler that such an allocator called read zeros for rows that the loop had just written.
- **Cause:** only functions with bitcode counted as the program's own. The rule: buffers are kept only over calls that end in Farside's allocator.
- **Fix:** tuning [looks for allocators](../../crates/driver/src/tune/allocators.rs) in every object and shared library of the link. If there is one, no form of `new` or `delete` is trusted.
- **Test:** `an_operator_new_without_bitcode_sees_the_loops_stores` in `tests/e2e/tests/tuning/sameness.rs`; seen to fail without the fix.
- **Cost:** such a loop empties its buffers at each allocation. Not measured.
- **Attempts to break it:** a tester's notes: the allocator in an archive, in one named like libc++, in a shared library found by `-l`, and in a stripped link gave the
  stock sum far; 42b093a was wrong in all four. Programs with jemalloc or a static libstdc++ tuned and ran locally. It held.
