# A forked child waited for ever for a page from a job that had been killed

**Status:** mended.

- **How it showed:** a child that was reading far memory when its job died stayed in its page fault, in three runs of three, and kept its pipes open.
- **Cause:** the job had read the fault from the userfaultfd, so the gatekeeper never saw it. The rule: whoever takes over a userfaultfd must find
  every thread that waits on it.
- **Fix:** [the gatekeeper](../../crates/gate/src/children.rs) wakes them all, and they fault anew. It takes over only once the server's thread has gone.
- **Test:** `forks.rs`: `a_child_does_not_wait_for_ever_for_a_page_from_a_killed_job`; its program was seen to hang without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** none yet by anyone but its author.
