# A program that 0.3.0 had tuned gave its old wrong answers

**Status:** mended. Old object files in a new link are not recognised, so the changelog asks for a clean build.

- **Found by:** a test of the upgrade from outside.
- **How it showed:** a sum under `-ffast-math` was wrong with status 0, also if an old build was tuned anew. With a sort the job ended with the loader's 127.
- **Cause:** neither the name that marks a tuning nor the bundle's number had moved on.
- **Fix:** both have. The mark is now the call that every tuned file makes as it is loaded, and the dropped names refuse too.
- **Test:** `libraries.rs`, `what_an_earlier_release_has_tuned_is_refused`.
- **Cost:** every program has to be built and tuned again.
