# The tuned folder's hook failed under old Pythons, and hid a script's own `json`

**Status:** mended.

- **Found by:** a test from outside; the second by reading.
- **How it showed:** a step under Python 2.7 or 3.6 printed an error, and the user's own `sitecustomize` did not run. A script beside a `json.py` of its own got Python's.
- **Cause:** every Python on the path runs the hook, which had newer syntax. It imported `json` before the script's folder was on the path.
- **Fix:** the hook suits Python 2.7 and later, and imports only `os`, `types` and `importlib`.
- **Test:** `the_folder_hides_none_of_a_scripts_own_modules` in `tuned_packages.rs`. The old Pythons have no test, as the checks have none of them; 2.7 and 3.6 to 3.13 were each run once.
- **Cost:** none.
