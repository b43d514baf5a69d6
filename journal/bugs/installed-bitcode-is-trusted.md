# Under `-flto`, an installed archive's bitcode was compiled unchecked, and not tuned

**Status:** mended.

- **Found by:** reading, as what was left of [old objects](old-objects-are-trusted.md).
- **How it showed:** an archive of another release in `/usr/local/lib` was linked with `-flto`, with status 0 and no word. From any other folder that is an error.
- **Cause:** a bundle only names the system's archives, and the check read the bundle. It also ran before GNU ld's own folders were added.
  The same cause had a second effect, with this release's archives too: the first link compiled their bitcode, and tuning took their machine code, which can round otherwise.
- **Fix:** an installed archive that has `farside-cc`'s bitcode for LTO is stored like any other. What only a linker script names is read for the check.
- **Test:** `an_installed_archives_bitcode_is_tuned_as_it_was_linked…` in `tests/e2e/tests/toolchain/relinking.rs`. Without the fix, its script tuned no member of the archive, and linked the old one.
- **Cost:** each installed archive is read once more for each look at the link line, and such a one makes the bundle larger.
- **What is left:** if only a linker script names such an archive of this release, tuning still takes its machine code.
