# Rehearsals, links and tunings kept their files where every user could read them

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the folders had mode 755 under the usual umask, and held a job's whole output or its code.
- **Cause:** `tempfile` makes folders as open as the umask allows. The rule: what Farside copies is no more open than the user has asked
  for.
- **Fix:** all five temporary folders come from `scratch.rs` in `cli` or `driver`, with mode 0700. No lint forbids another way, since tests
  use it freely.
- **Test:** `no_temporary_folder_of_a_link_a_tuning_or_a_rehearsal_is_open_to_other_users` in `tests/e2e/tests/supervision/rehearse.rs`; seen to fail
  without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer searched the crates for other temporary folders, and started a playground with umask 0; found nothing.
