# `mremap` of far memory failed in a forked child

**Status:** mended for `mremap` and `syscall`. Open for [a bare instruction](../../tests/bugs/README.md).

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** `ENOMEM`, so a child could not resize a mapping that it had inherited.
- **Cause:** the job serves a child's pages by their addresses, and the child's far memory is many mappings to the kernel. The rule: a child's
  calls on mappings do what they do locally, or fail; none shows other bytes.
- **Fix:** [the child](../../crates/runtime/src/mappings/forked.rs) grows a mapping in place if it can. Otherwise it first makes a local copy, which the kernel then moves.
  Running the cases of `mappings.rs` in children and grandchildren found that a bare `MADV_GUARD_INSTALL` brought old bytes back; the gatekeeper now refuses that.
- **Test:** `forks.rs`: `child_resizes_its_mappings`, `child_resizes_a_mapping_with_no_descriptor_to_spare` and `child_empties_pages_by_bare_advice`; `mappings.rs`: `forked_descendants_change_their_mappings_*`;
  seen to fail without the fix.
- **Cost:** what is moved stays in the child's local memory.
- **What is left:** no thread of ours is in the child to serve a bare call, and the kernel moves only one mapping at a time. So a bare `mremap` that
  grows fails with `ENOMEM`, and one that only moves ends the job. Without `/proc`, as after `chroot`, any `mremap` that grows or moves fails.
- **Attempts to break it:** a tester's notes: 24 seeds of that model, through the C library in three generations of children, held; so did a child that had changed its
  user. `mremap` still fails with ENOMEM in a child that has called `chroot` or has no descriptor to spare, as it reads /proc; the documents do not say so.
