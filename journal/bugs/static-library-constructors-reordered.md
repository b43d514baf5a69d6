# The second link reordered the constructors of a static library's members

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a C++17 `inline` variable was read before it was initialised, even untuned.
- **Cause:** members were linked again in their order in the archive, not in their order of extraction. The rule: the second link
  gives the program that the first gave.
- **Fix:** the bundle keeps whole fat objects. The first link is replayed with `--trace`, and its objects, the system's too, are
  linked in that order. `Interface::check` then compares the two files, and one that differs is not written. So are
  [stripped files](stripped-constructors-not-compared.md).
- **Test:** `tests/e2e/tests/toolchain/relinking.rs`, `constructors_of_archive_members_run_in_the_order_of_extraction` and
  `constructors_of_bitcode_and_of_machine_code`; seen to fail without the fix. `each_kind_of_difference_is_found` in the driver
  tests the comparison.
- **Cost:** the bundle has a new format, so programs must be built again, and it also holds machine code. An executable that gets
  hints is linked twice; for Rust that compiles it twice. Not measured.
- **Attempts to break it:** a second engineer tuned 34 ways of linking C and C++: with priorities, thin archives, linker scripts,
  partial links, GCC's objects, LTO, stripping, `--gc-sections`, `--icf`, without PIE, with thread-local variables and indirect
  functions; and a Rust program and `cdylib` in four profiles. [A file with clones lost its
  place](file-with-clones-loses-its-place.md); that is mended.
