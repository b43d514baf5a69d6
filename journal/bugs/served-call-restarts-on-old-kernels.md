# Before Linux 6.12.53, a call that the job had served could be made again

**Status:** mended.

- **Found by:** a comparison of the code with Linux's history, at 902e5cdf.
- **Cause:** the gate counts on `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`: once the gatekeeper has taken a call, no signal interrupts it. But the caller changes its kind of sleep only when it next wakes.
  Before commit cce436aafc2a, it did not if its answer had come by then. It threw the answer away, and started the call again, or failed with `EINTR`. A bare `munmap` could so run twice, and take away what another thread had mapped there meanwhile.
  The gatekeeper is told that its answer has arrived.
- **Fix:** before it gives a result, [the listener](../../crates/gate/src/listener.rs) wakes the caller by offering it a descriptor under a number that no limit allows. That request returns once the caller has refused it, and the caller then sleeps through signals.
  This is done on every kernel, as a vendor's release does not say which fixes it has.
- **Test:** `no_signal_makes_a_caller_lose_its_answer`, and `a_caller_can_be_made_to_sleep_through_signals`, in that file. The second fails on any kernel without the fix. The first needs an old one.
  No package of one was at hand, so Debian's 6.12.107 ran under qemu's emulation with that commit's test of the state changed back in its machine code. Without the fix an answer was lost in 3 runs of 3, at call 386, 1,200 and 1,810 of 2,000. With it none was, in 3 runs.
- **Cost:** one more wake-up for each stopped call that gets a result. A bare `madvise` of far memory took 270 µs against 205 (medians of three alternating runs, in a busy virtual machine; the worst were 300 and 207). Calls through the C library's wrappers are not stopped.

| Not taken | Why |
|---|---|
| Keeping each verdict, for a call that comes again | A program may really make the same call twice, and nothing tells the two apart |
| Refusing such kernels, or a warning in `farside doctor` | That is every release from 6.8 to 6.16 but the later 6.12s |
- **Attempts to break it:** six threads made 1,126 rounds of bare `mmap`, `mremap` and `munmap` under 24,000 signals, and were stopped every 50 ms. None lost a mapping or a byte. That was on Linux 7.3, which has the kernel's fix.
