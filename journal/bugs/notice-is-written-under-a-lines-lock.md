# The notice that pages are tested was written under a line's lock

**Status:** mended.

- **Found by:** reading.
- **How it showed:** it has not. With NFS loaded, a write to standard error from far memory could hold the file while its fault waited for that line.
- **Cause:** the first test is decided during an eviction.
- **Fix:** another thread writes the notice.
- **Test:** none: it needs a kernel with NFS.
- **Cost:** none.
