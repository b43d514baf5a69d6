# A program's replacement of a function was ignored by a library that it loaded only through another

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** another answer than the stock build's, without any flag, tuning or job.
- **Cause:** GNU ld exports what the libraries of libraries use, and lld does not. The rule: the program is what GNU ld would make, and only the choice of archives' members was compared.
- **Fix:** both linkers make every link on trial, and lld is told to export whatever GNU ld's file has and its own lacks.
- **Test:** `what_gnu_ld_does_for_the_libraries_of_libraries` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** two trial links, also where there is no archive.
- **Attempts to break it:** a tester's notes: A hook, an inline variable and a template's static that only an indirect C++ library shares gave the stock output at -O0 and
  -O2 and with `--gc-sections`, untuned and tuned; zlib, Expat and LevelDB (CMake), zstd (Meson), Jansson (autotools) and a cargo project linked. The override is still
  lost where GNU ld cannot make the trial link (`--icf`, objects that are only bitcode), but no stock build keeps it there either.
