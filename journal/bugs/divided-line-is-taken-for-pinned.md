# `mremap` failed on a line that was wrongly taken for pinned

**Status:** mended.

- **Found by:** a random model of mappings, from outside.
- **How it showed:** `EFAULT` from a valid `mremap` of a read-only mapping, where files had been mapped before.
- **Cause:** the line was two of the kernel's mappings. `MADV_COLLAPSE` then returns 0 and makes no huge page, so the trial move failed, and the line seemed held by a device.
- **Fix:** the cache [looks](../../crates/cache/src/lines/moves.rs) whether a huge page has come.
- **Test:** `divided_lines.rs` in `cache`.
- **Cost:** none.
