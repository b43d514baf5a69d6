# What `objcopy` had done to an object was lost, tuned or not

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** after `--redefine-sym` or `--update-section`, the program called the old function or held the old bytes, without a word. After `--weaken-symbol`, tuning failed.
- **Cause:** such tools edit the machine code and leave the bitcode. The rule: bitcode may be used only while it describes the machine code.
- **Fix:** `farside-cc` seals each object with a digest of its code, data and global symbols (`crates/driver/src/seal.rs`). One whose seal is broken keeps its machine code.
  Programs and libraries are sealed too, and `farside tune` refuses one that was edited after its link, as it has no way to make that edit again.
- **Test:** `what_objcopy_has_done_to_an_object_stays` and `a_program_may_be_stripped_before_it_is_tuned_but_not_edited` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** about 30 bytes in a program for each object. An edited object's loops are served by page faults. Objects that were built before have no seal, and are trusted.
- **Attempts to break it:** a second engineer tried `strip`, `ld -r`, debug links and `--keep-global-symbol`, which were right. Edits were still lost in the output of `-S`, in an object
  from standard input, and where two names were swapped. Those are mended, and in the test.
  A tester's notes: Swapped names after `-r`, `ld -r`, `-save-temps`, `-fno-integrated-as` and `-flto` were kept, and strip, llvm-strip and a debug link broke no seal.
  Still undone: a swap of undefined names, a removed `.init_array`, an added section, and an edit of an object written by `-o -`
  ([seal-misses-relocations-and-constructors](seal-misses-relocations-and-constructors.md)).
