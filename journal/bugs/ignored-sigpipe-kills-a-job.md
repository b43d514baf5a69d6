# A job did not inherit an ignored `SIGPIPE`, or a closed standard file

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** under `trap '' PIPE`, a program that expected `EPIPE` was killed. `farside run -- /bin/echo hi >&-` ended with 0, not 1.
- **Cause:** Rust's start-up ignores the signal and opens `/dev/null` on closed standard files, and its `exec` sets the signal's default.
- **Fix:** both are [noted before that start-up](../../crates/cli/src/commands/run/inherited.rs), and put back at the `exec`.
- **Test:** `the_job_inherits_an_ignored_sigpipe_and_closed_standard_files` in `tests/e2e/tests/supervision/run.rs`; seen to fail without the fix.
- **Cost:** none.
