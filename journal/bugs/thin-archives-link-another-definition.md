# With thin archives, another definition was linked

**Status:** mended.

- **Found by:** a test of builds from outside.
- **How it showed:** of two thin archives that define a function, the other one's was called.
- **Cause:** the members of thin and of installed archives were left out when the two linkers' traces were compared.
- **Fix:** [both traces are read into one form](../../crates/driver/src/link/trace.rs). Only the compiler's own archives are left out.
- **Test:** `thin_archives_give_the_same_members` in `tests/e2e/tests/toolchain/linkers.rs`; seen to fail without the fix.
- **Cost:** where such archives rival, GNU ld links, and the program cannot be tuned.
