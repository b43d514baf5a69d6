# Three more kinds of assembly failed the tuning

**Status:** mended.

- **Found by:** a tester of the fixes for assembly.
- **How it showed:** a name with `$`, a macro that one function defines for another, and `.comm`.
- **Cause:** each was missing from the rule for its kind.
- **Fix:** they are in it.
- **Test:** the finder's script; the project has no test of their own.
- **Cost:** none.
- **Attempts to break it:** none yet by anyone but its author.
