# An upgrade by package changed nothing

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** apt said "already the newest version", and kept the old files.
- **Cause:** the version had stayed 0.1.0 through several changes of the protocol.
- **Fix:** it became 0.2.0.
- **Test:** an assertion in `crates/wire/src/handshake.rs` fails the build if the protocol changes and the release does not.
- **Cost:** none.
- **Attempts to break it:** none yet by anyone but its author.
