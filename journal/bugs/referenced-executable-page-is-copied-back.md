# An executable page that the kernel referred to was replaced by a copy

**Status:** mended.

- **Found by:** an attack on [the test of pages](closed-direct-read-goes-unseen.md).
- **How it showed:** with a pipe standing in for a direct read of NFS, the kernel's page was no longer the program's, if that was writable and executable.
- **Cause:** the test found the reference, but pages move only between mappings of one protection, so they were copied back. The rule: no page leaves while the kernel may still write to it.
- **Fix:** the frame [has the line's protection](../../crates/cache/src/lines/effects.rs) for the way back too.
- **Test:** `direct_io_elsewhere` in `references.rs`; seen to fail without the fix.
- **Cost:** two calls of `mprotect` for such a line.
- **Attempts to break it:** a tester's notes: Read, and the finder's script passes.
