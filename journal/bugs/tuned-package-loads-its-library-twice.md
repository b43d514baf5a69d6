# A tuned package's library was loaded twice

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** `openblas_set_num_threads` through ctypes was ignored, so `x @ x` had other bits.
- **Cause:** a tuned extension found the folder's copies of its package's libraries, and Python code the installed ones.
- **Fix:** the finder first loads the installed ones of a recipe's package, and redirects only the extensions that were tuned. A package without a recipe is left alone if its busy library links to another of its own, or is no extension.
- **Test:** `tuned_packages.rs`, `no_library_of_a_package_is_loaded_twice`.
- **Cost:** such a package has to be tuned in place.
