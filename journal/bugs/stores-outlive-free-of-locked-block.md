# A tuned loop's stores outlived the `free` of a block that began with a locked page

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a table fresh from `calloc` had 19,687 entries set in place of 10.
- **Cause:** a nest guarded only the first byte of a block that it freed, and a claim stops short of locked or protected lines.
  The rule: what the allocator does to a block is a store to all of it.
- **Fix:** before `free` or `realloc`, and after `calloc` or `realloc`, a nest calls `farside_guard_block`, which ends every claim
  that overlaps the block's whole object. No view stands in for that call, as a view may be older than the object. Other calls
  that change mappings are opaque, so the nest has drained before them.
- **Test:** `stores_do_not_outlive_a_block_that_begins_with_a_locked_page` in `tests/e2e/tests/tuning/rewrites.rs`; its program was seen
  to go wrong without the fix. The differential fuzzer generates such loops.
- **Cost:** a call into the runtime for each far block that a buffering nest frees or zeroes; not measured.
- **Attempts to break it:** a second engineer tried a table with locked pages at its start and in its middle, which its loop frees
  or passes to `reallocarray`, also under the restless governor; found nothing.
