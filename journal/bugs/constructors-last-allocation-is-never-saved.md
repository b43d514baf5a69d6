# A block that a constructor allocated as its last step was local, and no sync saved it

**Status:** mended.

- **Found by:** a test of stock and tuned programs from outside, at 1a2f8d8f.
- **How it showed:** the sync of 128 MiB returned 0 with nothing written.
- **Cause:** the constructor jumped to `posix_memalign`, which so returned to the dynamic linker, and was taken for its call.
- **Fix:** the dynamic linker never calls that function, so such a call is the program's. A constructor that jumps to any other allocator drops the result.
- **Test:** `a_block_that_a_constructor_allocates_last_is_saved` in `tests/e2e/tests/memory/callers.rs`; seen to fail without the fix.
- **Cost:** none.
