# Tuning a library undid `--exclude-libs`

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a library's private copy of a dependency was exported, and bound to the program's.
- **Cause:** members were linked again as plain objects, to which the option does not apply. The rule: the second link gives the
  same exports.
- **Fix:** with that option each member goes back into an archive of its old name. Exports and their versions are compared after
  each link, apart from the weak copies of C++ inline functions. Tuning no longer adds exports of its own to a library.
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `a_library_keeps_its_exports_and_their_versions`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a second engineer tried version scripts, `.symver`, dynamic lists, `-rdynamic`, `--exclude-libs` and a
  static C++ library. Two ordinary builds were refused, and are mended: [an inline C
  function](tune-refuses-library-with-inline-c-function.md), and [a file with clones](file-with-clones-loses-its-place.md).
