# A tuning put an old library in place of a rebuilt one

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** after a tuning had been killed and the library built again, the next tuning silently brought back the old code.
- **Cause:** the copy that is kept during a tuning was put back over whatever lay there.
- **Fix:** nothing but [a stand-in](earlier-releases-stand-in-replaces-the-library.md) is replaced.
- **Test:** `a_library_that_is_built_again_after_its_tuning_was_killed` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A killed tuning's stand-in was replaced by the real library, even when linked with `--gc-sections -s` and stripped
  afterwards. Broken: an earlier release's stand-in is taken for a rebuilt library, and the real one is deleted
  ([earlier-releases-stand-in-replaces-the-library](earlier-releases-stand-in-replaces-the-library.md)).
