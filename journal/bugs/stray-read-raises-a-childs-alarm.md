# A stray read of a forked child's memory ended the job

**Status:** mended.

- **Found by:** a test from outside, with Dask.
- **How it showed:** status 78, and a false message that a child could not fork. The agent's own profiler had followed a stale pointer.
- **Cause:** a child that cannot fork says so by touching its first far page, and the guardian took any fault there for that.
- **Fix:** it writes there instead, and reads get zeros. If the page has been read before, the child ends the job itself.
- **Test:** `workers.rs`, `a_stray_read_of_a_childs_memory…`; seen to fail without the fix.
- **Cost:** none.
