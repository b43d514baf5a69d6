# After an upgrade, a killed tuning's stand-in stayed in the library's place

**Status:** mended.

- **Found by:** a tester of [the fix](tune-puts-back-a-stale-library.md) that had caused it.
- **How it showed:** the real library was deleted. Besides, `SIGTERM` left a hidden file in a program's folder.
- **Cause:** stand-ins of an earlier release had no mark.
- **Fix:** a stand-in is known by needing the runtime and having no bundle. A tuning passes `SIGTERM` and `SIGHUP` on to its command, and tidies up.
- **Test:** the finder's script, which needs an earlier release. `a_library_that_is_built_again…` holds the rest.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's script passes. Nothing new was tried.
