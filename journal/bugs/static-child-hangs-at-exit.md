# A static program that a job had started could hang in `exit`, and its large `mmap`s failed

**Status:** mended, by narrowing two earlier fixes.

- **How it showed:** under a timer without `SA_RESTART`, 3% of a threaded child's exits ended only one thread, and 1% of its large `mmap`s failed with `EINTR`.
- **Found by:** an attack on [that](rehearse-passes-a-killed-child.md) [pair](mappings-escape-budget-and-capacity.md) of fixes.
- **Cause:** the gate stopped both calls unless the machine's `libc.so` made them, and a signal interrupts a stopped call. The rule: a job's children are ordinary programs.
- **Fix:** both are stopped only in a dynamically linked, position-independent executable, which the kernel maps where it maps no static one.
- **Test:** `gate.rs`: `no_timer_makes_a_static_childs_mappings_or_its_exit_fail`; seen to fail without the fix.
- **Cost:** those two instructions go unseen again in a shared library, or in an executable built with `-no-pie`. Such an `mmap` stays local, and such an exit
  [counts as a crash](../../tests/bugs/README.md) for the job's forked children.
- **What is left:** a static child's `fork`, `munmap`, `mremap` and `sigaction` can [still be interrupted](gated-calls-fail-with-eintr.md), as before.
- **Attempts to break it:** a tester's notes: only read the change and reran the first reproducer; held.
