# Lenders grew back into the same spare memory, and the kernel killed the machine's own work

**Status:** mended.

- **How it showed:** a minute after a shortage, two lenders in one cgroup each took all that was spare.
- **Found by:** a tester of the operator's tools.
- **Cause:** a lender committed everything that one reading of the spare memory allowed, without looking again.
- **Fix:** it grows by 8 MiB for each reading, also after `drain --cancel` and `resize`.
- **Test:** `tests/e2e/tests/cluster/giving_back.rs`, `a_growing_lender_keeps_looking_whether_the_memory_is_still_spare`; seen to fail without the fix.
- **Cost:** a few small files are read for each 8 MiB; not measured.
- **Attempts to break it:** a tester's notes: reran the first reproducer; lenders of an odd size grew back in full after drain, resize and `--cancel`. Held.
