# A file with `target_clones` lost its place and its archive in the second link

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** with `--exclude-libs`, tuning was refused: "it would export the symbol". Its constructors also came after all
  others, which in a stripped file no comparison would notice.
- **Cause:** [the first way round ThinLTO's crash](tune-crashes-on-pointer-to-cloned-function.md) wrote bitcode without a
  summary, which lld merges into one module of its own. The rule: each object keeps its place in the link.
- **Fix:** ThinLTO sees only the machine code of a file that defines an indirect function. Its bitcode is tuned on its own.
- **Test:** `a_file_with_clones_keeps_its_place_and_its_archive` in `tests/e2e/tests/toolchain/relinking.rs`; seen to be refused without
  the fix.
- **Cost:** nothing is inlined between such a file and others. Not measured.
- **Attempts to break it:** a second engineer tried two C++ members of an archive, each with constructors, an inline variable and a
  recursive cloned function whose address is taken; also stripped, and with `--icf` and `--gc-sections`. Found nothing. With
  `-flto=thin` lld crashes on them in the stock build too.
