# One package that could not be built made every `farside tune --packages` start over

**Status:** mended.

- **Found by:** a test from outside. It was a regression of 1f16e899.
- **How it showed:** with one package that is tuned and one that "is left as it is", the folder was never up to date.
- **Cause:** the stamp is made from the packages that were built, and was compared only with those that were chosen.
- **Fix:** it is compared again after the builds. To stamp the chosen ones would be simpler, but a build that had failed once would never be tried again.
- **Test:** `a_folder_stays_up_to_date_beside_a_package_that_cannot_be_built`.
- **Cost:** each such tuning still tries the failing build, and needs the others' builds, which are cached.
