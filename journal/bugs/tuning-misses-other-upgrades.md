# Tuning missed other upgrades of a library

**Status:** mended.

- **Found by:** reading [the first fix](tuning-binds-to-an-upgraded-library.md); then reproduced.
- **How it showed:** the tuned program called another function than the program. A library had gained a namesake of a function in an installed archive, or of one that only `-flto` code called.
  Or it had gained its first versions; or had moved a function to a library of its own, where an archive on the line had one too.
- **Cause:** the optimiser adds and drops imports too, so the check knew only one pattern, in machine code and stored archives.
- **Fix:** if the two links differ in an import that an object names, [the first link is made again](../../crates/driver/src/link/relink/changes.rs). No optimiser stands between those two, so a difference there is the libraries'.
  An import may gain a version only if no library has an old one, which the loader would have chosen.
- **Weighed:** to make that link at every tuning, which compiles a Rust program once more. And to refuse every new version, although a library with only one is harmless.
- **Test:** `changed_inputs.rs`. Three new tests were seen to fail without the fix; two more hold that harmless changes pass.
- **Cost:** some tunings make one more link.
- **Refuted:** that a program with `--pack-dyn-relocs=android` fails to tune. glibc cannot load such a program: the stock build of an empty `main` dies of `SIGSEGV`.
