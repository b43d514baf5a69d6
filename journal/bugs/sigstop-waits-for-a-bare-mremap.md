# `SIGSTOP` does not stop a thread in a bare `mremap`

**Status:** open. A second fix was undone, as it could give wrong data.

- **Found by:** its author, as the cost of [an earlier fix](handler-takes-a-withdrawn-verdict.md).
- **How it shows:** whoever waits for the stop waits until `SIGCONT`.
- **Cause:** the call cannot be withdrawn, as a handler that runs before its new start may be given its result. The rule: a handler finds a call either complete or not begun.
- **What was tried:** in c05cba4, a handler's stand-in claimed the withdrawn call's result from the gatekeeper, and put it into the interrupted registers. That held for one signal, and for several that arrive together.
- **Attempts to break it:** a tester sent signals microseconds apart. One that interrupts the stand-in before its claim has its handler run first, which then got the other mapping's bytes, within seconds.
  A fix must keep other signals out from the stand-in's first instruction, as a full mask in the kernel's action would.
- **Test:** `sigstop-waits-for-a-bare-mremap` in `tests/bugs`.
- **Attempts to break it:** A tester's notes: about 16,000 stops of one to three threads in bare calls, with up to five signals and handlers that make the same calls, all
  stopped in time. But the window that the page admits gives wrong data within seconds if signals follow SIGCONT microseconds apart.
  A tester's notes: The undoing was read, and the script with two signals at once now passes.
