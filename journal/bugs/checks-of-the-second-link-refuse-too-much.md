# New checks of the second link refused unchanged programs

**Status:** mended.

- **Found by:** a test from outside of those checks.
- **How it showed:** a program with `-fstack-size-section` was said to lose a section. One with a static jemalloc was said to have gained `calloc`. An object that a script's comment named had to be there still.
- **Cause:** the checks took the compiler's sections for the user's, the optimiser's new calls for an upgrade, and any word of a script for an input.
- **Fix:** a section counts only if no object has it, an import only if the first link's code calls it, and a word only inside `INPUT` or `GROUP`.
- **Test:** `what_the_compiler_makes_is_no_change` in `changed_inputs.rs`, and a unit test in `named.rs`.
- **Cost:** none.
