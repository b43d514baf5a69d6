# The guide's step for a lender broke an installation on the same machine

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** no job started there, and `farside doctor` passed.
- **Cause:** it put a lone `farside` in place of the link that `make install` had made.
- **Fix:** the guide says `make install`, and the doctor always looks for the runtime.
- **Test:** `the_doctor_takes_neither_reserved…` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Installed from source, put a lone executable over that, installed again and uninstalled; the doctor named the missing
  runtime, as a warning, and the second installation mended it. That held, but under `sudo` the guide's `make install` silently installs a stale build
  ([install-after-a-pull-keeps-the-old-release](install-after-a-pull-keeps-the-old-release.md)).
