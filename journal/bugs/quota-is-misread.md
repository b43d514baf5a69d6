# A quota was two bytes, or was ignored

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `farside quota bob 2` set two bytes. A quota that was written into etcd as `2TiB` had no effect.
- **Cause:** a bare number was bytes, and an entry that was no number was skipped.
- **Fix:** `quota`, `--reserve` and `--keep-free` refuse a bare number from 1 up to 1 MiB. An entry may have a unit. One that is no size refuses its owner's jobs, and says why.
- **Test:** `a_size_without_its_unit…` and `a_quota_is_obeyed…` in `input.rs`. Seen to fail without the fix.
- **Cost:** none.
