# Three kinds of edit by `objcopy` were still lost

**Status:** mended.

- **Found by:** a tester of [the seals](object-edited-by-objcopy-is-built-from-stale-bitcode.md).
- **How it showed:** a removed constructor ran; two swapped undefined names were not swapped; and no edit of an object from `-o -` was seen.
- **Cause:** the seal left out lists of constructors and relocations, and could not be written into a stream.
- **Fix:** it covers every loaded section of code or data, and each reference to a global name. An object that goes to a stream gets no bitcode.
- **Test:** `swapped_references_a_dropped_constructor_and_edits_of_a_piped_object_stay` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such an object is not tuned.
- **Attempts to break it:** a tester's notes: only false alarms were sought: objects with constructors, zeroed data and thread-locals after three kinds of strip, stripped
  programs, and the stripped installs of CMake and libtool all tuned with the stock output.
