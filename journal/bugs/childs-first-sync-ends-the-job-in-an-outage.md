# In an outage, a child's first sync ended the job

**Status:** mended.

- **Found by:** a test from outside, which saw it once.
- **How it showed:** with `--unreachable-timeout`, and two lenders of three paused, a forked child's first sync ended the job with 69. It should fail with `EIO`. Of six shapes of parent and child, three showed it.
- **Cause:** not the sync's own writes, where we looked first. A first sync starts the child's runtime, which takes a share of the budget. Its idle *parent* then evicts dirty lines, and that process has no sync to report their failure to.
- **Fix:** a write-back that only the janitor has asked for may fail. The line stays dirty, and the janitor rests for a second. A thread of the program's that needs the room sends it again, and that failure still ends the job.
  So it is for a step that starts in an outage, and for a budget that is lowered in one.
- **Test:** `a_childs_first_sync_fails_in_an_outage_although_its_parent_has_to_make_room_for_it` in `syncs.rs`.
- **Cost:** the job can be over its budget for as long as the outage lasts.
- **What is left:** a worker that is adopting inherited lines just as the outage begins evicts for itself, like a program that writes.
