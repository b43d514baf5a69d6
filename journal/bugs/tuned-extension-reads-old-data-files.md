# A tuned extension read old data files

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** a package was reinstalled with another data file and the same extension, and jobs went on with the old data.
- **Cause:** the extension's `__file__` lies in the folder, beside copies of the data.
- **Fix:** the finder also compares the data of a package that was copied.
- **Test:** `tuned_packages.rs`, `a_copy_whose_data_has_changed_is_not_used`.
- **Cost:** each process reads that data twice at the import.
