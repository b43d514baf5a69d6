# lld linked another program than the stock linker

**Status:** mended; but where archives rival, the program is [not tuned](../../tests/bugs/README.md).

- **Found by:** a tester of users' programs.
- **How it showed:** with `--gc-sections`, a registry in a named section lost its entries. Of two archives that define a function, the other one was taken. Some version scripts were refused.
- **Cause:** the stock compiler uses GNU ld, and `farside-cc` used lld with its own defaults. The rule: only the compiler's name changes.
- **Fix:** unless the user chose lld, [it gets GNU ld's defaults](../../crates/driver/src/link/gnu.rs). If the two would take different members of archives, or lld fails, GNU ld links.
  The order of archives' members was [mended later](archive-members-constructors-run-in-another-order.md).
- **Test:** `what_lld_would_link_otherwise_than_gnu_ld` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** a link that fails is tried twice. `farside tune` refuses what GNU ld has linked, and says why.
- **Attempts to break it:** a tester's notes: a CMake project (circular static libraries, a shared one, flag probes, a stripped install) and libffi under configure and
  libtool built, tuned and gave the stock output. Rivals are missed if one is weak, shared or the system's, and under `-static`, `-r` and `-flto`
  ([rival-definitions-that-the-link-misses](rival-definitions-that-the-link-misses.md)); harmless rivals can no longer be tuned
  ([harmless-rivals-can-no-longer-be-tuned](harmless-rivals-can-no-longer-be-tuned.md)); and Rust without lld, or a probed option of lld's, fails to link once handed over
  ([link-given-to-gnu-ld-fails](link-given-to-gnu-ld-fails.md)).
