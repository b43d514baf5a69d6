# `sudo make install` installed the old release

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** after `git pull` it copied the stale build, and said "Installed". And `make packages` left the last release's wheel, which broke the README's `pip install`.
- **Cause:** under `sudo` nothing is built, and nothing checked that a build had happened.
- **Fix:** it refuses while a source is newer than the last `make build`. `make packages` removes earlier packages.
- **Test:** `a_stale_build_is_not_installed` in `tests/e2e/tests/toolchain/packages.rs`, where the other test now begins with an earlier wheel.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A fresh build was installed and a stale one refused. A source file that is dated in the future is refused even right after a
  build, until it is touched.
