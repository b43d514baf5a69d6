# `dlopen` and `mlock` failed at random under a timer, in a job and in its children

**Status:** mended for the C library's functions in a job, and for those on memory and limits in its children; open for the rest.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** from 3 to 27 calls in a thousand failed with `EINTR`.
- **Cause:** a signal interrupts a stopped call until the gatekeeper has taken it. The rule: the gate stops none of the C
  library's own calls that cannot otherwise fail so.
- **Fix:** the `mlock` family, `pkey_mprotect`, `shmat` and the setters of limits have
  [stand-ins](../../crates/runtime/src/system_calls/wrappers.rs). The filter lets the C library's and the dynamic linker's own protections of
  local memory pass, and those calls too.
  Rarer calls, such as `vmsplice`, `prctl` or opening with `O_DIRECT`, are still stopped, and a handler's stand-in [winds them back](../../crates/runtime/src/c_library/interruptions.rs).
- **Test:** `gate.rs`: `no_timer_makes_the_c_librarys_calls_fail` and `no_timer_makes_the_c_librarys_rarer_calls_fail_in_a_job`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **What is left:** a bare instruction; a child's `syscall` and rarer calls; and `open` and the sends from glibc 2.41 on, where they share one instruction.
  The kernel has no way to make the first wait of a stopped call uninterruptible, and the handler finds `-EINTR` in place of the call's number. Forcing `SA_RESTART`
  would keep the number, but an interrupted call would then look like one that is about to be made, and `read` must still fail where it should.
  `SECCOMP_RET_TRAP` would kill children, which inherit the filter but not a handler.
- **Attempts to break it:** A second engineer ran `fork`, `system`, `setrlimit` and `dlopen` under a timer of 300 µs, and forks in
  children under one of 100 µs, without `SA_RESTART`. No call failed.
  A tester's notes: compared the guess of a call's number with the disassembly of glibc 2.36 and its loader, for the calls that are restarted. One is wrong (the loader's
  `read` passes for `ioctl`), which needs an address equal to a gated request to matter. For static children see above.
