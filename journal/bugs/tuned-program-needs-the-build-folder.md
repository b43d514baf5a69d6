# A program that was tuned into its install folder needed the build folder

**Status:** mended.

- **Found by:** a test from outside. It came with [the fix for `$ORIGIN`](tuned-program-in-another-folder-loads-another-library.md).
- **How it showed:** after `farside tune -o dist/bin/job -- build/bin/job`, the program did not start once `build` was gone, although `dist/lib` had its libraries.
- **Cause:** each folder of the run path was replaced by the way back to the original's.
- **Fix:** the old entries follow all the moved ones, and a name for `dlopen` is tried as it was written if the moved one fails. A run path comes before the system's folders.
  So an old entry is left out if it would supply, with other contents, a library that the original takes from the system when it starts.
- **Tests:** `…runs_without_the_build_folder` in `tests/e2e/tests/toolchain/origins.rs`, which failed before. `the_new_folder_does_not_replace_a_library…` guards the exception.
- **Cost:** a few more failed look-ups when such a program starts.
- **What is left:** `dlopen` can find a library in the new place that the original's lacks, as a plain copy's would. A needed name with the token has only one meaning, the original's.
