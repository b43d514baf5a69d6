# A script's `$0` was an absolute path

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** output that held its name differed, and `farside rehearse` failed it.
- **Cause:** the path was made absolute before `exec`, and the kernel gives a script that path.
- **Fix:** it stays as it was written, also for a relative folder on the `PATH`.
- **Test:** `a_script_is_told…` in `input.rs`. Seen to fail without the fix.
- **Cost:** none.
