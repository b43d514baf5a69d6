# A forked child hung for ever when the gatekeeper had run out of descriptors

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** with 400 children under `ulimit -n 1024` the job ended with status 78, and one child stayed in a page fault.
- **Cause:** the kernel drops a descriptor that its receiver has no room for, and the child did not hear of that. The rule: a child runs
  only once the gatekeeper has both of its files.
- **Fix:** [the gatekeeper](../../crates/gate/src/children.rs) confirms that. Otherwise the whole job ends with status 78.
- **Test:** `forks.rs`: `forks_need_no_descriptors_of_the_programs`. It replaces a test that expected status 78, and was seen to hang without
  the fix: such a program [now runs](many-children-exhaust-descriptors.md).
- **Cost:** a fork waits for one more message; not measured.
- **Attempts to break it:** a second engineer looked for other ways to leave a child waiting, and
  [found one](child-hangs-when-job-is-killed.md), which is mended.
