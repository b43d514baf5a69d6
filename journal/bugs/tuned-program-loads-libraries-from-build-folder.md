# Tuning an installed program brought back the build folder's library path

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the tuned program loaded a later build of its library, or did not start.
- **Cause:** the path came from the stored link line, but installers edit the file afterwards. The rule: the tuned file loads what
  the file that was tuned loads.
- **Fix:** the path and its kind, the needed libraries, the soname and the loader are taken from the file, and compared
  afterwards. That also keeps a library that `--as-needed` would drop once its last call was optimised away.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `an_installed_program_keeps_the_libraries_that_it_was_installed_with` and
  `a_library_whose_last_call_is_optimised_away_is_still_loaded`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer tried zlib as a versioned library, installed and stripped by CMake, and `$ORIGIN` in
  both kinds of path, empty entries, and a library named by its path; found nothing.
