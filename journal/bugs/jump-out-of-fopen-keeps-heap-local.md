# After a `siglongjmp` out of `fopen`, all of that thread's allocations stayed local

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** it was a suspicion, which the test below confirmed.
- **Cause:** `fopen` marked its thread as allocating locally until it returned. The rule: a handler finds no state of the
  runtime's that only a return would undo.
- **Fix:** the mark ends when a handler begins.
- **Test:** `stand_ins.rs`: `the_heap_is_far_after_a_jump_out_of_fopen`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer cancelled a thread in `fopen`, and found that what its cleanup handlers allocated stayed local. Unwinding now ends
  the mark too; `every_stand_in_gives_the_c_librarys_results` shows it.
