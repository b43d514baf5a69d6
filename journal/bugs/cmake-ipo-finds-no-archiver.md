# CMake found no archiver for link-time optimisation

**Status:** mended.

- **Found by:** a tester of users' programs.
- **How it showed:** with `CMAKE_INTERPROCEDURAL_OPTIMIZATION` and a static library, the build failed with `CMAKE_CXX_COMPILER_AR-NOTFOUND`.
- **Cause:** CMake takes `farside-` for a toolchain's prefix, and looks only for `farside-llvm-ar` and `farside-llvm-ranlib`.
- **Fix:** both lie beside the compiler, and run LLVM's.
- **Test:** `cmake_finds_an_archiver_for_link_time_optimisation` in `tests/e2e/tests/toolchain/relinking.rs`. The finder's script failed without the fix.
- **Cost:** the compiler's package needs `llvm-22`.
- **Attempts to break it:** a tester found that CMake may take that archiver for any project, and that the package only recommended LLVM's. It now depends on it.
  A tester's notes: A project with static and shared libraries, OpenMP and a precompiled header built and was tuned, with that option on all targets and on one. A plain
  project failed where LLVM's archiver was not installed, which the package did not demand.
