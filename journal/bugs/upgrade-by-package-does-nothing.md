# An upgrade by package changed nothing

**Status:** mended for this release.

- **Found by:** a tester of the operator's tools.
- **How it showed:** apt said "already the newest version", and kept the old files.
- **Cause:** the version had stayed 0.1.0 through several changes of the protocol.
- **Fix:** it is 0.2.0. Nothing forces the next change of the protocol to raise it.
- **Test:** none; `tests/e2e/tests/packages.rs` builds the packages under the new number.
- **Cost:** none.
- **Attempts to break it:** none yet by anyone but its author.
