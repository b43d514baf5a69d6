# A version script with overlapping patterns hid a symbol

**Status:** mended in part: such a library is right, but [cannot be tuned](../../tests/bugs/README.md).

- **Found by:** a tester of users' programs.
- **How it showed:** an export of the stock build was missing.
- **Cause:** GNU ld prefers a global pattern, and lld the later one.
- **Fix:** GNU ld links if the two trials export the library's own symbols differently.
- **Test:** `a_version_script_whose_patterns_overlap` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such a library is tuned only with `-fuse-ld=lld`.
- **Attempts to break it:** a tester's notes: Seven ordinary scripts (several versions, `.symver`, `extern "C++"`, globs, missing names) still gave libraries that tune
  and run, as did those of zlib's build.
