# A bare `madvise` by the child of a `vfork` left old data, and a bare fork there crashed

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** after a child made with `CLONE_VM` had discarded far memory by a `syscall` instruction, the job read the old bytes.
- **Cause:** the gatekeeper gave a job only the calls of its threads. The rule: a job decides every call that changes or copies its memory.
- **Fix:** for such a call by another process, the gatekeeper asks `kcmp` whether it has a job's memory. Carried over from f562073.
  Where that is forbidden, it [compares their marks](../../crates/gate/src/same_memory.rs): a shared page that no fork inherits, whose inode `/proc` shows.
  If it may not inspect them at all, as after `PR_SET_DUMPABLE`, it can only compare their peak sizes. A stranger could imitate that, so
  the call is not given to the job: a change of far memory fails with `EPERM`. A bare fork there still makes a process without a heap.
- **Test:** `child_in_the_same_memory_discards_it` and `bare_fork_after_a_vfork` in `tests/e2e/tests/memory/references.rs`, and
  `a_child_in_the_jobs_memory_is_known_without_kcmp` in `gate.rs`; seen to fail without the fix.
- **Cost:** one more system call for each such call that the gate stops in a child; not measured.
- **Attempts to break it:** a second engineer had a `CLONE_VM` child discard one evicted range and protect another by bare
  instructions; found nothing. The ways without `kcmp` came later, and nobody but their author has tried them.
