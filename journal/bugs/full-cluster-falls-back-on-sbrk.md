# With the lenders full, jemalloc was granted local memory without limit

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** a job in 64 MiB got 512 MiB that the cluster did not have.
- **Cause:** jemalloc turns to `sbrk` when `mmap` fails. The rule: no way of asking again gets round a refusal.
- **Fix:** the break [is far](tcmalloc-program-stays-local.md), and so is refused likewise. After one refusal, small mappings are
  far too.
- **Test:** `allocators.rs`: the case `allocate_until_refused`, under five allocators; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** A second engineer went on after a refusal with `sbrk`, `malloc` and small mappings; all were refused. A raw `brk`, and small
  inaccessible mappings that are opened afterwards, still gave 100 MiB of local memory, with a warning. Those [stay open](mappings-escape-budget-and-capacity.md).
