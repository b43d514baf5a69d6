# A tuned folder ran a replaced version's code

**Status:** mended.

- **Found by:** a test of tuned packages from outside.
- **How it showed:** after `pip install --target --upgrade` or `--ignore-installed`, a job had the old version's total, with no warning.
- **Cause:** the finder trusted the old `RECORD`, which such an upgrade leaves behind.
- **Fix:** the folder keeps the installed extensions that it stands for, and the finder compares their bytes. A tuning prefers the record whose sizes are true, and applies no recipe to any other.
- **Test:** `tuned_packages.rs`, `an_upgrade_that_leaves_the_old_record_behind_is_noticed`.
- **Cost:** each process reads those extensions twice as it imports them.
