# More of clang's options failed the build or the tuning

**Status:** mended. A program with `-fsanitize=cfi` or `-fvirtual-function-elimination` builds, but its tuning is refused.

- **Found by:** testers of users' programs and of the runtime.
- **How it showed:** with `-flto=thin -fwhole-program-vtables`, tuning said "Expected a single module". `-c -emit-llvm` wrote an object. `-Werror -fsanitize=address` failed with "Redundant instrumentation".
- **Cause:** the first splits a file's bitcode in two. The others do not go with fat objects.
- **Fix:** the bitcode is not split. The others, and the sanitizers that no job can have, get what the stock compiler makes.
- **Test:** `options_for_whole_programs_for_sanitizers_and_for_bitcode` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** such an object does not link with split ones of the stock compiler's.
- **Attempts to break it:** a tester's notes: It held with `-flto=thin`, and with a full `-flto` on all files. With a full `-flto` beside a C++ file without it, under
  `-fuse-ld=lld`, tuning failed with "inconsistent LTO Unit splitting". Files without LTO now stand alone in such a link: `whole_program_vtables_beside_a_file_without_lto`.
