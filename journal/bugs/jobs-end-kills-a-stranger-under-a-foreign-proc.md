# Under another namespace's `/proc`, the end of a job killed strangers

**Status:** mended.

- **Found by:** an attack on [an earlier fix](workers-lost-data-does-not-end-the-job.md). `farside cancel` had the same flaw before.
- **How it showed:** under `unshare -pf` without `--mount-proc`, a job ended with 69, and a `sleep` beside it was killed.
- **Cause:** the agent read descendants from that `/proc`, and signalled their numbers in its own namespace.
- **Fix:** it [lists nothing](../../crates/supervisor/src/os/family.rs) from a `/proc` that gives it another id than its own.
- **Test:** `no_stranger_is_signalled_under_another_namespaces_proc` in `tests/e2e/tests/supervision/endings.rs`; seen to fail without the fix.
- **Cost:** there, only the processes that have a seat are ended.
