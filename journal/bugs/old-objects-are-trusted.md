# The bitcode of an earlier release's objects was trusted

**Status:** mended for bitcode. Old machine code is linked as it is, with a warning.

- **Found by:** reading. One trial with old objects agreed with the stock build.
- **How it could show:** `make` after an upgrade links old objects into a new bundle. Earlier releases recorded fewer flags, and did not compile coroutines twice, so tuning could round otherwise than the machine code.
- **Cause:** a bundle named its format, but an object did not.
- **Fix:** an object's [seal](../../crates/driver/src/seal.rs) names its release. Another's bitcode is never compiled: tuning keeps the machine code and says so, and a link with `-flto` fails. Every link warns.
- **Weighed:** to refuse every such link, which would break builds against installed archives at each upgrade. To link such objects without LTO, which rounds otherwise than the stock build.
  A number of our own in place of the release, which somebody must remember to raise.
- **Test:** `the_bitcode_of_another_releases_object_is_never_compiled` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** after each upgrade, objects are untuned until they are compiled again.
- **Later:** [archives in the system's folders](installed-bitcode-is-trusted.md) were not looked at.
- **Attempts to break it:** objects of 902e5cdf, alone, in a thin archive and joined by `ld -r`, gave the warning and the right output; with `-flto`, the error. New ones were not mistaken after `-frecord-command-line`, `-r` or `strip -g`.
