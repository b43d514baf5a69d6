# Tuning a library undid its rebuild, opened it to all, and broke its other users

**Status:** mended.

- **Found by:** a test of the tools from outside.
- **How it showed:** a library that was rebuilt during its tuning got its old code back; mode 750 became 755; and meanwhile no plain program could `dlopen` it.
- **Cause:** the file was replaced without a look at it, and the instrumented one needed the runtime, whose thread-local variables cannot be loaded late.
- **Fix:** one function replaces a library, after comparing it with what was read, and keeps its mode and owners. The instrumented one refers to the profiler weakly.
- **Test:** `libraries.rs`, `a_library_keeps_its_mode…` and `a_library_that_is_built_again…`.
- **Cost:** one more jump for each profiled access of a library.
