# An upgrade by package changed nothing

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** apt said "already the newest version", and kept the old files.
- **Cause:** the version had stayed 0.1.0 through several changes of the protocol.
- **Fix:** it became 0.2.0.
- **Test:** an assertion in `crates/wire/src/handshake.rs` fails the build if the protocol changes and the release does not.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Under a real systemd, apt upgraded 0.1.0 to 0.2.0 while two jobs ran, and both finished rightly; pip upgraded too, and
  quotas outlasted upgrades from three earlier releases. That held, but apt removes the old compiler package unless it is given both files, and the old wheel that stays
  in `target/packages` makes the README's `pip install` fail ([install-after-a-pull-keeps-the-old-release](install-after-a-pull-keeps-the-old-release.md)).
